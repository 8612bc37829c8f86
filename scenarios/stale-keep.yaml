# A 400 Mbit/s owner falls to 20 in a 3-second round. The deadline leaves it time to send its own vector (20 s).
name: stale-keep
seed: 6
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [virginia, tokyo, london, frankfurt]
  rtt_ms:
    - [5, 143, 76, 90]
    - [143, 5, 210, 223]
    - [76, 210, 5, 14]
    - [90, 223, 14, 5]
  path_mbit:
    - [2000, 524, 1160, 1020]
    - [524, 2000, 366, 360]
    - [1160, 366, 2000, 1140]
    - [1020, 360, 1140, 2000]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: fibre, count: 4, site: virginia, up_mbit: 400, down_mbit: 400, declared_mbit: 400, weight: 16}
  - {name: flat-eu, count: 6, site: london, up_mbit: 200, down_mbit: 200, declared_mbit: 200, weight: 8}
  - {name: flat-jp, count: 6, site: tokyo, up_mbit: 200, down_mbit: 200, declared_mbit: 200, weight: 8}
work: {vector_mb: 50, rounds: 12, deadline_s: 90}
faults:
  - {round: 3, after_s: 0.1, do: throttle, who: fibre-0, up_mbit: 20, down_mbit: 20, for_s: 60}
