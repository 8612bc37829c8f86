# target-64 with a state of three vectors. A joiner on 100 Mbit/s needs 48 s for it, and must then gain on the steps.
name: target-joiner
seed: 25
net  - {name: late,  count: 1,  site: virginia,  up_mbit: 20,  down_mbit: 100, access_ms: 12, weight: 8,  reachable: false, joins_at_round: 3}
work: {vector_mb: 200, values: gradients, target_s: 8, rounds: 26, deadline_s: 16, state_mb: 600}
faults:
  - {round: 4, after_s: 2.5, do: kill, who: largest-owner}
  - {round: 7, after_s: 1.2, do: throttle, who: vdsl-0, up_mbit: 15, down_mbit: 300}
