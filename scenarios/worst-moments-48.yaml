# Kills, a freeze, goodbyes, a NaN and a pause, each aimed at a worker when that costs the step most.
# All 48 volunteers are worth a seat. The aim is that no step aborts.
name: worst-moments-48
seed: 43
network:
  sites: [oregon, frankfurt, tokyo]
  rtt_ms: [[8, 140, 100], [140, 8, 230], [100, 230, 8]]
coordinators: [oregon, frankfurt, tokyo]
archive: {site: frankfurt, up_mbit: 100, down_mbit: 100}
peers:
  - {name: cable-oregon, count: 10, site: oregon, up_mbit: 4, down_mbit: 30, access_ms: 12, reachable: false}
  - {name: cable-frankfurt, count: 10, site: frankfurt, up_mbit: 4, down_mbit: 30, access_ms: 12, compute: 0.6, reachable: false}
  - {name: cable-tokyo, count: 10, site: tokyo, up_mbit: 4, down_mbit: 30, access_ms: 12, compute: 1.4, reachable: false}
  - {name: fibre-oregon, count: 6, site: oregon, up_mbit: 40, down_mbit: 40, access_ms: 3, compute: 2}
  - {name: fibre-frankfurt, count: 6, site: frankfurt, up_mbit: 40, down_mbit: 40, access_ms: 3}
  - {name: fibre-tokyo, count: 6, site: tokyo, up_mbit: 40, down_mbit: 40, access_ms: 3}
work:
  {stages: 4, vector_mb: 4, state_mb: 12, values: gradients, noise: 0.05, overlap: true, deadline_s: 60, rounds: 36,
   microbatches: 320, microbatch_tokens: 2048, activation_values: 16384, compute_s: 0.25, update_s: 0.3, graphs: 8}
faults:
  - {round: 5, at: pipeline, after_s: 3, do: kill, who: busiest, for_s: 20}
  - {round: 8, at: upload, after_s: 0.2, do: kill, who: worker, for_s: 20, disk: empty}
  - {round: 11, at: pipeline, after_s: 2, do: freeze, who: busiest, for_s: 40}
  - {round: 15, at: upload, do: leave, who: worker}
  - {round: 18, at: pipeline, after_s: 4, do: yield, who: "percent:15", for_s: 30}
  - {round: 23, at: upload, after_s: 0.2, do: kill, who: worker, for_s: 20}
  - {round: 23, at: upload, after_s: 3, do: kill, who: busiest, for_s: 20}
  - {round: 27, at: upload, after_s: 0.2, do: kill, who: worker, for_s: 20}
  - {round: 27, after_s: 2, do: kill, who: "coordinator:leader", for_s: 20}
  - {round: 31, do: poison, who: worker}
  - {round: 33, at: pipeline, after_s: 2, do: pause, who: busiest, for_s: 5}
