# In mid-step 40% of a pipeline's peers leave, while others are still joining.
name: pipeline-exodus
seed: 33
network:
  sites: [west, east, europe]
  rtt_ms: [[5, 70, 140], [70, 5, 90], [140, 90, 5]]
  mtu: 9000
coordinators: [west]
peers:
  - {name: cable, count: 10, site: west, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 1, reachable: false}
  - {name: flat, count: 8, site: europe, up_mbit: 50, down_mbit: 100, access_ms: 8, compute: 0.5}
  - {name: fibre, count: 6, site: east, up_mbit: 100, down_mbit: 100, compute: 2}
  - {name: new, count: 6, site: east, up_mbit: 20, down_mbit: 50, compute: 1, joins_at_round: 2}
  - {name: newer, count: 6, site: europe, up_mbit: 20, down_mbit: 50, compute: 1, joins_at_round: 4}
work: {stages: 4, vector_mb: 2, state_mb: 30, rounds: 6, deadline_s: 45, microbatches: 200, activation_mb: 0.1, compute_s: 0.4, microbatches_within_s: 45}
faults:
  - {round: 3, at: pipeline, after_s: 3, do: leave, who: "percent:40"}
  - {round: 5, at: pipeline, after_s: 3, do: kill, who: "percent:40"}
