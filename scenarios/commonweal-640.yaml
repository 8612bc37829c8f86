# The main job: 640 volunteers, 8 stages, 50 MB, churn. 304 stage-rounds. It needs several machines.
# The mix of links is an assumption; round trips and path rates are measured.
name: commonweal-640
seed: 8
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, ohio, tokyo, seoul, singapore, london, frankfurt, ireland]
  rtt_ms:
    - [5, 67, 49, 96, 124, 163, 136, 143, 124]
    - [67, 5, 11, 143, 172, 230, 76, 90, 67]
    - [49, 11, 5, 130, 159, 197, 86, 99, 77]
    - [96, 143, 130, 5, 34, 73, 210, 223, 199]
    - [124, 172, 159, 34, 5, 74, 238, 235, 228]
    - [163, 230, 197, 73, 74, 5, 169, 155, 179]
    - [136, 76, 86, 210, 238, 169, 5, 14, 12]
    - [143, 90, 99, 223, 235, 155, 14, 5, 24]
    - [124, 67, 77, 199, 228, 179, 12, 24, 5]
  path_mbit:
    - [2000, 790, 1100, 523, 460, 341, 420, 404, 482]
    - [790, 2000, 1120, 524, 500, 364, 1160, 1020, 1050]
    - [1100, 1120, 2000, 694, 529, 452, 1050, 799, 1140]
    - [523, 524, 694, 2000, 1100, 1010, 366, 360, 465]
    - [460, 500, 529, 1100, 2000, 1140, 342, 358, 335]
    - [341, 364, 452, 1010, 1140, 2000, 500, 535, 492]
    - [420, 1160, 1050, 366, 342, 500, 2000, 1140, 1090]
    - [404, 1020, 799, 360, 358, 535, 1140, 2000, 1080]
    - [482, 1050, 1140, 465, 335, 492, 1090, 1080, 2000]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: dsl-oregon, count: 12, site: oregon, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 1, weight: 32, reachable: false}
  - {name: dsl-virginia, count: 15, site: virginia, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 0.5, weight: 4, reachable: false}
  - {name: dsl-ohio, count: 8, site: ohio, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 0.3, weight: 4, reachable: false}
  - {name: dsl-london, count: 14, site: london, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 0.5, weight: 4, reachable: false}
  - {name: dsl-frankfurt, count: 16, site: frankfurt, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 2, weight: 4, reachable: false}
  - {name: dsl-ireland, count: 6, site: ireland, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 0.3, weight: 32, reachable: false}
  - {name: dsl-tokyo, count: 11, site: tokyo, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 1.5, weight: 4, reachable: false}
  - {name: dsl-seoul, count: 9, site: seoul, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 1, weight: 8, reachable: false}
  - {name: dsl-singapore, count: 5, site: singapore, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 0.3, weight: 4, reachable: false}
  - {name: cable-oregon, count: 17, site: oregon, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 0.5, weight: 8, reachable: false}
  - {name: cable-virginia, count: 33, site: virginia, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 0.5, weight: 8, reachable: false}
  - {name: cable-ohio, count: 10, site: ohio, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 0.5, weight: 32, reachable: false}
  - {name: cable-london, count: 28, site: london, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 0.5, weight: 2, reachable: false}
  - {name: cable-frankfurt, count: 34, site: frankfurt, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 1, weight: 32, reachable: false}
  - {name: cable-ireland, count: 7, site: ireland, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 0.5, weight: 4, reachable: false}
  - {name: cable-tokyo, count: 26, site: tokyo, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 0.5, weight: 32, reachable: false}
  - {name: cable-seoul, count: 12, site: seoul, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 1.5, weight: 32, reachable: false}
  - {name: cable-singapore, count: 25, site: singapore, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 1, weight: 32, reachable: false}
  - {name: vdsl-oregon, count: 20, site: oregon, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 1, weight: 4}
  - {name: vdsl-virginia, count: 19, site: virginia, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 1, weight: 4}
  - {name: vdsl-ohio, count: 16, site: ohio, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 0.3, weight: 32}
  - {name: vdsl-london, count: 19, site: london, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 2, weight: 4}
  - {name: vdsl-frankfurt, count: 17, site: frankfurt, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 1.5, weight: 2}
  - {name: vdsl-ireland, count: 4, site: ireland, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 2, weight: 4}
  - {name: vdsl-tokyo, count: 15, site: tokyo, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 0.3, weight: 2}
  - {name: vdsl-seoul, count: 7, site: seoul, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 0.3, weight: 4}
  - {name: vdsl-singapore, count: 11, site: singapore, up_mbit: 50, down_mbit: 300, access_ms: 10, compute: 2, weight: 8}
  - {name: flat-oregon, count: 11, site: oregon, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 1, weight: 2}
  - {name: flat-virginia, count: 13, site: virginia, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 0.3, weight: 8}
  - {name: flat-ohio, count: 8, site: ohio, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 2, weight: 4}
  - {name: flat-london, count: 16, site: london, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 0.5, weight: 8}
  - {name: flat-frankfurt, count: 15, site: frankfurt, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 1, weight: 8}
  - {name: flat-ireland, count: 4, site: ireland, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 0.5, weight: 8}
  - {name: flat-tokyo, count: 11, site: tokyo, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 1, weight: 2}
  - {name: flat-seoul, count: 5, site: seoul, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 2, weight: 32}
  - {name: flat-singapore, count: 13, site: singapore, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 1.5, weight: 4}
  - {name: fibre-oregon, count: 6, site: oregon, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 1, weight: 2}
  - {name: fibre-virginia, count: 16, site: virginia, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 1.5, weight: 2}
  - {name: fibre-ohio, count: 7, site: ohio, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.3, weight: 4}
  - {name: fibre-london, count: 12, site: london, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.5, weight: 2}
  - {name: fibre-frankfurt, count: 10, site: frankfurt, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 2, weight: 8}
  - {name: fibre-ireland, count: 3, site: ireland, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.5, weight: 8}
  - {name: fibre-tokyo, count: 9, site: tokyo, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 1.5, weight: 32}
  - {name: fibre-seoul, count: 6, site: seoul, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 2, weight: 2}
  - {name: fibre-singapore, count: 11, site: singapore, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.3, weight: 2}
  - {name: uni-oregon, count: 7, site: oregon, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3, weight: 4}
  - {name: uni-virginia, count: 7, site: virginia, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 2, weight: 2}
  - {name: uni-ohio, count: 6, site: ohio, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 1.5, weight: 2}
  - {name: uni-london, count: 5, site: london, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3, weight: 4}
  - {name: uni-frankfurt, count: 9, site: frankfurt, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 2, weight: 2}
  - {name: uni-ireland, count: 2, site: ireland, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3, weight: 2}
  - {name: uni-tokyo, count: 4, site: tokyo, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 1.5, weight: 32}
  - {name: uni-seoul, count: 4, site: seoul, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 2, weight: 8}
  - {name: uni-singapore, count: 4, site: singapore, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3, weight: 2}
work: {stages: 8, vector_mb: 50, rounds: 38, deadline_s: 120}
churn: {percent_per_minute: 1}
faults:
  - {round: 10, after_s: 20, do: kill, who: "percent:5"}
  - {round: 20, after_s: 35, do: kill, who: "coordinator:leader", for_s: 20}
