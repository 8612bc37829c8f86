# The faults of bad-evening-640, closer together, on a swarm that eight cores can run. It has the same kinds of line, and a smaller state.
# Sizes and rates are divided by ten, so times are true.
name: bad-evening-48
seed: 8202
scale: 10
network:
  sites: [oregon, virginia, frankfurt, tokyo]
  rtt_ms: [[5, 67, 143, 96], [67, 5, 90, 143], [143, 90, 5, 223], [96, 143, 223, 5]]
  path_mbit: [[200, 79, 40.4, 52.3], [79, 200, 102, 52.4], [40.4, 102, 200, 36], [52.3, 52.4, 36, 200]]
coordinators: [virginia, frankfurt, tokyo]
archive: {site: virginia, up_mbit: 100, down_mbit: 100}
peers:
  - {name: dsl-oregon, count: 3, site: oregon, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 1, reachable: false}
  - {name: dsl-frankfurt, count: 4, site: frankfurt, up_mbit: 1, down_mbit: 10, access_ms: 25, compute: 0.5, reachable: false}
  - {name: cable-virginia, count: 6, site: virginia, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: cable-frankfurt, count: 5, site: frankfurt, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 1, reachable: false}
  - {name: cable-tokyo, count: 3, site: tokyo, up_mbit: 2, down_mbit: 20, access_ms: 12, compute: 0.5, reachable: false}
  - {name: vdsl-oregon, count: 4, site: oregon, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 1}
  - {name: vdsl-frankfurt, count: 4, site: frankfurt, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 1.5}
  - {name: vdsl-tokyo, count: 2, site: tokyo, up_mbit: 5, down_mbit: 30, access_ms: 10, compute: 0.3}
  - {name: flat-virginia, count: 3, site: virginia, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 0.3}
  - {name: flat-frankfurt, count: 4, site: frankfurt, up_mbit: 10, down_mbit: 10, access_ms: 8, compute: 1}
  - {name: fibre-virginia, count: 2, site: virginia, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 1.5}
  - {name: fibre-frankfurt, count: 3, site: frankfurt, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 2}
  - {name: fibre-tokyo, count: 1, site: tokyo, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 1.5}
  - {name: uni-oregon, count: 2, site: oregon, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 3}
  - {name: uni-frankfurt, count: 2, site: frankfurt, up_mbit: 100, down_mbit: 100, access_ms: 0, compute: 2}
work:
  {stages: 4, vector_mb: 8.1, state_mb: 24, values: gradients, noise: 0.05, overlap: true, deadline_s: 60, rounds: 32,
   microbatches: 900, microbatch_tokens: 2048, activation_values: 26240, compute_s: 0.05}
churn: {percent_per_minute: 3, polite_percent: 50}
faults:
  - {round: 5, at: pipeline, after_s: 2, do: freeze, who: "percent:3", for_s: 25}
  - {round: 9, at: pipeline, after_s: 2, do: throttle, who: fibre-virginia, up_mbit: 2, down_mbit: 2, for_s: 40}
  - {round: 10, after_s: 0.5, do: throttle, who: largest-owner, up_mbit: 2, down_mbit: 2, for_s: 30}
  - {round: 14, at: pipeline, after_s: 2, do: cut, who: "site:tokyo", for_s: 30}
  - {round: 19, at: pipeline, after_s: 3, do: kill, who: "percent:5"}
  - {round: 19, at: pipeline, after_s: 6, do: kill, who: "coordinator:leader", for_s: 20}
  - {round: 23, at: pipeline, after_s: 2, do: yield, who: "percent:20", for_s: 30}
  - {round: 28, at: upload, do: kill, who: busiest}
  - {round: 29, after_s: 1, do: pause, who: "coordinator:leader", for_s: 8}
