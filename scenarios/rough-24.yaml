# Lines as homes have them: Wi-Fi, LTE, satellite, deep buffers, policers. Nothing fails.
name: rough-24
seed: 20
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, ohio, tokyo, seoul, london, frankfurt]
  rtt_ms:
    - [5, 67, 49, 96, 124, 136, 143]
    - [67, 5, 11, 143, 172, 76, 90]
    - [49, 11, 5, 130, 159, 86, 99]
    - [96, 143, 130, 5, 34, 210, 223]
    - [124, 172, 159, 34, 5, 238, 235]
    - [136, 76, 86, 210, 238, 5, 14]
    - [143, 90, 99, 223, 235, 14, 5]
  path_mbit:
    - [2000, 790, 1100, 523, 460, 420, 404]
    - [790, 2000, 1120, 524, 500, 1160, 1020]
    - [1100, 1120, 2000, 694, 529, 1050, 799]
    - [523, 524, 694, 2000, 1100, 366, 360]
    - [460, 500, 529, 1100, 2000, 342, 358]
    - [420, 1160, 1050, 366, 342, 2000, 1140]
    - [404, 1020, 799, 360, 358, 1140, 2000]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: dsl,       count: 3, site: london,    up_mbit: 10,  down_mbit: 60,  access_ms: 20, weight: 4, reachable: false, line: {buffer_ms: 900}}
  - {name: wifi,      count: 4, site: virginia,  up_mbit: 16,  down_mbit: 120, access_ms: 10, weight: 8, line: {buffer_ms: 300, jitter_ms: 12, wander: {least: 0.4, every_s: 8}, stall: {every_s: 30, longest_s: 1.5}}}
  - {name: satellite, count: 3, site: oregon,    up_mbit: 14,  down_mbit: 100, access_ms: 25, weight: 8, reachable: false, line: {jitter_ms: 5, drift: {most_ms: 60, every_s: 15}, bursts: {every_s: 3, for_ms: 20}}}
  - {name: cable,     count: 5, site: frankfurt, up_mbit: 12,  down_mbit: 200, access_ms: 12, weight: 8, line: {policer_kb: 128}}
  - {name: lte,       count: 2, site: seoul,     up_mbit: 25,  down_mbit: 50,  access_ms: 35, weight: 4, reachable: false, line: {buffer_ms: 600, jitter_ms: 20, wander: {least: 0.3, every_s: 4}}}
  - {name: flat,      count: 5, site: tokyo,     up_mbit: 100, down_mbit: 100, access_ms: 6,  weight: 16, line: {jitter_ms: 4, wander: {least: 0.5, every_s: 12}}}
  - {name: fibre,     count: 2, site: ohio,      up_mbit: 300, down_mbit: 300, access_ms: 3,  weight: 32}
work: {vector_mb: 20, rounds: 20, deadline_s: 90, pause_s: 1}
