# Faults between the storing of a plan and its first step, and sleepers that wake just as the averaging begins.
name: pipeline-plans
seed: 27
network:
  sites: [west, east, europe]
  rtt_ms: [[5, 70, 140], [70, 5, 90], [140, 90, 5]]
  mtu: 9000
coordinators: [west, east, europe]
peers:
  - {name: west, count: 6, site: west, up_mbit: 50, down_mbit: 200, access_ms: 12}
  - {name: east, count: 6, site: east, up_mbit: 100, down_mbit: 100}
  - {name: early, count: 1, site: europe, up_mbit: 50, down_mbit: 100, joins_at_round: 2}
  - {name: late, count: 1, site: europe, up_mbit: 50, down_mbit: 100, joins_at_round: 5}
work: {stages: 3, vector_mb: 1, state_mb: 3, rounds: 10, deadline_s: 15, microbatches: 80, activation_mb: 0.1, compute_s: 0.2}
faults:
  - {round: 2, at: plan, do: kill, who: "coordinator:leader", for_s: 5}
  - {round: 2, at: plan, do: pause, who: west-0, for_s: 14}
  - {round: 5, at: plan, do: pause, who: "coordinator:leader", for_s: 8}
  - {round: 8, at: pipeline, do: pause, who: east-0, for_s: 7}
  - {round: 9, at: pipeline, after_s: 1, do: cut, who: east-1, for_s: 6.5}
