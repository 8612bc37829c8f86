# The swarm of everyone-640 on an evening when much goes wrong: 3% leave each minute, and each kind of fault comes once.
# Run it on several machines. Sizes and rates are divided by ten, so times are true.
name: bad-evening-640
seed: 8201
scale: 10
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
    - [200, 79, 110, 52.3, 46, 34.1, 42, 40.4, 48.2]
    - [79, 200, 112, 52.4, 50, 36.4, 116, 102, 105]
    - [110, 112, 200, 69.4, 52.9, 45.2, 105, 79.9, 114]
    - [52.3, 52.4, 69.4, 200, 110, 101, 36.6, 36, 46.5]
    - [46, 50, 52.9, 110, 200, 114, 34.2, 35.8, 33.5]
    - [34.1, 36.4, 45.2, 101, 114, 200, 50, 53.5, 49.2]
    - [42, 116, 105, 36.6, 34.2, 50, 200, 114, 109]
    - [40.4, 102, 79.9, 36, 35.8, 53.5, 114, 200, 108]
    - [48.2, 105, 114, 46.5, 33.5, 49.2, 109, 108, 200]
coordinators: [virginia, frankfurt, tokyo]
archive: {site: virginia, up_mbit: 100, down_mbit: 100}
peers:
  - {name: dsl-oregon, count: 12, site: oregon, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 1, reachable: false}
  - {name: dsl-virginia, count: 15, site: virginia, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 0.5, reachable: false}
  - {name: dsl-ohio, count: 8, site: ohio, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 0.3, reachable: false}
  - {name: dsl-london, count: 14, site: london, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 0.5, reachable: false}
  - {name: dsl-frankfurt, count: 16, site: frankfurt, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 2, reachable: false}
  - {name: dsl-ireland, count: 6, site: ireland, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 0.3, reachable: false}
  - {name: dsl-tokyo, count: 11, site: tokyo, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 1.5, reachable: false}
  - {name: dsl-seoul, count: 9, site: seoul, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 1, reachable: false}
  - {name: dsl-singapore, count: 5, site: singapore, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 0.3, reachable: false}
  - {name: cable-oregon, count: 17, site: oregon, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: cable-virginia, count: 33, site: virginia, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: cable-ohio, count: 10, site: ohio, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: cable-london, count: 28, site: london, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: cable-frankfurt, count: 34, site: frankfurt, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 1, reachable: false}
  - {name: cable-ireland, count: 7, site: ireland, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: cable-tokyo, count: 26, site: tokyo, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: cable-seoul, count: 12, site: seoul, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 1.5, reachable: false}
  - {name: cable-singapore, count: 25, site: singapore, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 1, reachable: false}
  - {name: vdsl-oregon, count: 20, site: oregon, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 1}
  - {name: vdsl-virginia, count: 19, site: virginia, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 1}
  - {name: vdsl-ohio, count: 16, site: ohio, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 0.3}
  - {name: vdsl-london, count: 19, site: london, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 2}
  - {name: vdsl-frankfurt, count: 17, site: frankfurt, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 1.5}
  - {name: vdsl-ireland, count: 4, site: ireland, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 2}
  - {name: vdsl-tokyo, count: 15, site: tokyo, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 0.3}
  - {name: vdsl-seoul, count: 7, site: seoul, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 0.3}
  - {name: vdsl-singapore, count: 11, site: singapore, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 2}
  - {name: flat-oregon, count: 11, site: oregon, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 1}
  - {name: flat-virginia, count: 13, site: virginia, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 0.3}
  - {name: flat-ohio, count: 8, site: ohio, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 2}
  - {name: flat-london, count: 16, site: london, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 0.5}
  - {name: flat-frankfurt, count: 15, site: frankfurt, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 1}
  - {name: flat-ireland, count: 4, site: ireland, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 0.5}
  - {name: flat-tokyo, count: 11, site: tokyo, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 1}
  - {name: flat-seoul, count: 5, site: seoul, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 2}
  - {name: flat-singapore, count: 13, site: singapore, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 1.5}
  - {name: fibre-oregon, count: 6, site: oregon, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 1}
  - {name: fibre-virginia, count: 16, site: virginia, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 1.5}
  - {name: fibre-ohio, count: 7, site: ohio, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 0.3}
  - {name: fibre-london, count: 12, site: london, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 0.5}
  - {name: fibre-frankfurt, count: 10, site: frankfurt, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 2}
  - {name: fibre-ireland, count: 3, site: ireland, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 0.5}
  - {name: fibre-tokyo, count: 9, site: tokyo, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 1.5}
  - {name: fibre-seoul, count: 6, site: seoul, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 2}
  - {name: fibre-singapore, count: 11, site: singapore, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 0.3}
  - {name: uni-oregon, count: 7, site: oregon, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 3}
  - {name: uni-virginia, count: 7, site: virginia, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 2}
  - {name: uni-ohio, count: 6, site: ohio, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 1.5}
  - {name: uni-london, count: 5, site: london, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 3}
  - {name: uni-frankfurt, count: 9, site: frankfurt, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 2}
  - {name: uni-ireland, count: 2, site: ireland, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 3}
  - {name: uni-tokyo, count: 4, site: tokyo, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 1.5}
  - {name: uni-seoul, count: 4, site: seoul, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 2}
  - {name: uni-singapore, count: 4, site: singapore, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 3}
work:
  {stages: 8, vector_mb: 8.1, state_mb: 195, values: gradients, noise: 0.05, overlap: true, deadline_s: 60, rounds: 52,
   microbatches: 6000, microbatch_tokens: 2048, activation_values: 26240, compute_s: 0.05}
churn: {percent_per_minute: 3, polite_percent: 50}
faults:
  # Some trainers hang, while their peers go on.
  - {round: 9, at: pipeline, after_s: 2, do: freeze, who: "percent:3", for_s: 25}
  # Fast lines fall to 20 Mbit/s, which their estimates do not know.
  - {round: 15, at: pipeline, after_s: 2, do: throttle, who: fibre-virginia, up_mbit: 2, down_mbit: 2, for_s: 40}
  - {round: 16, after_s: 0.5, do: throttle, who: largest-owner, up_mbit: 2, down_mbit: 2, for_s: 30}
  # Nobody reaches Tokyo, or its coordinator.
  - {round: 22, at: pipeline, after_s: 2, do: cut, who: "site:tokyo", for_s: 30}
  # Many die at once, and the leader follows before their work is done again.
  - {round: 31, at: pipeline, after_s: 3, do: kill, who: "percent:5"}
  - {round: 31, at: pipeline, after_s: 6, do: kill, who: "coordinator:leader", for_s: 20}
  # Volunteers want their machines back for a while.
  - {round: 38, at: pipeline, after_s: 2, do: yield, who: "percent:20", for_s: 30}
  # The largest sum is lost as it is handed in. Later the leader stands still.
  - {round: 45, at: upload, do: kill, who: busiest}
  - {round: 47, after_s: 1, do: pause, who: "coordinator:leader", for_s: 8}
