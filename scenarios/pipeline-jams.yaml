# In stages of six, the largest owner falls to a trickle, again and again.
name: pipeline-jams
seed: 27
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
  mtu: 9000
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: dsl, count: 4, site: tokyo, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 0.5, reachable: false}
  - {name: flat, count: 6, site: frankfurt, up_mbit: 50, down_mbit: 100, compute: 2}
  - {name: fibre, count: 14, site: virginia, up_mbit: 200, down_mbit: 200, compute: 1}
work: {stages: 4, vector_mb: 2, rounds: 17, deadline_s: 10, group_size: [2, 6], microbatches: 160, activation_mb: 0.05, compute_s: 0.1}
faults:
  - {round: 2, at: hand-in, after_s: 0.2, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
  - {round: 4, at: hand-in, after_s: 0.5, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
  - {round: 6, at: hand-in, after_s: 0.8, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
  - {round: 8, at: hand-in, after_s: 0.35, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
  - {round: 10, at: hand-in, after_s: 0.2, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
  - {round: 12, at: hand-in, after_s: 0.5, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
  - {round: 14, at: hand-in, after_s: 0.8, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
  - {round: 16, at: hand-in, after_s: 0.35, do: throttle, who: largest-owner, up_mbit: 0.5, for_s: 14}
