# Two campuses, each behind one shared port. A flat butterfly sends every campus vector through that port;
# summing inside the campus first does not, so a good plan beats the floor here.
name: campus-48
seed: 13
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [virginia, tokyo, seoul, london, frankfurt]
  rtt_ms:
    - [5, 143, 172, 76, 90]
    - [143, 5, 34, 210, 223]
    - [172, 34, 5, 238, 235]
    - [76, 210, 238, 5, 14]
    - [90, 223, 235, 14, 5]
  path_mbit:
    - [2000, 524, 500, 1160, 1020]
    - [524, 2000, 1100, 366, 360]
    - [500, 1100, 2000, 342, 358]
    - [1160, 366, 342, 2000, 1140]
    - [1020, 360, 358, 1140, 2000]
  mtu: 9000  # fewer packets, so that one machine can shape them in real time
  shared_links:
    east: {up_mbit: 300, down_mbit: 300}
    seoul: {up_mbit: 200, down_mbit: 200}
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: east, count: 16, site: virginia, up_mbit: 1000, down_mbit: 1000, weight: 32, shared_link: east}
  - {name: seoul, count: 16, site: seoul, up_mbit: 1000, down_mbit: 1000, weight: 16, shared_link: seoul}
  - {name: flat, count: 12, site: london, up_mbit: 100, down_mbit: 100, access_ms: 8, weight: 4}
  - {name: fibre, count: 4, site: frankfurt, up_mbit: 400, down_mbit: 400, access_ms: 3, weight: 8}
work: {vector_mb: 50, rounds: 6, deadline_s: 120}
