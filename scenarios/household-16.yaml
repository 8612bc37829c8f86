# Other people use the volunteers' lines, and routes change. Nothing fails, and no link's own rate changes.
name: household-16
seed: 21
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, tokyo, london, frankfurt]
  rtt_ms:
    - [5, 67, 96, 136, 143]
    - [67, 5, 143, 76, 90]
    - [96, 143, 5, 210, 223]
    - [136, 76, 210, 5, 14]
    - [143, 90, 223, 14, 5]
  path_mbit:
    - [2000, 790, 523, 420, 404]
    - [790, 2000, 524, 1160, 1020]
    - [523, 524, 2000, 366, 360]
    - [420, 1160, 366, 2000, 1140]
    - [404, 1020, 360, 1140, 2000]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: dsl,     count: 2, site: london,    up_mbit: 10,  down_mbit: 60,  access_ms: 20, weight: 4, reachable: false}
  - {name: bloated, count: 2, site: virginia,  up_mbit: 10,  down_mbit: 60,  access_ms: 20, weight: 4, line: {buffer_ms: 1000}}
  - {name: cable,   count: 6, site: frankfurt, up_mbit: 25,  down_mbit: 200, access_ms: 12, weight: 8}
  - {name: flat,    count: 4, site: tokyo,     up_mbit: 100, down_mbit: 100, access_ms: 6,  weight: 16}
  - {name: fibre,   count: 2, site: oregon,    up_mbit: 300, down_mbit: 300, access_ms: 3,  weight: 32}
work: {vector_mb: 10, rounds: 30, deadline_s: 120, pause_s: 1}
faults:
  - {round: 3,  do: compete, who: dsl-0, for_s: 110}                                     # a backup
  - {round: 11, do: compete, who: bloated-0, for_s: 110}                                 # the same behind a deep buffer
  - {round: 19, do: compete, who: largest-owner, direction: down, congestion: bbr, for_s: 30}
  - {round: 23, after_s: 2, do: reroute, who: dsl-1, add_ms: 80}
  - {round: 23, after_s: 2, do: reroute, who: fibre-0, add_ms: 80}
