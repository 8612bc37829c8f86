# The faults of worst-moments-48 that aim at workers, in a swarm that is small enough for the tests.
name: worst-moments-12
seed: 1
network:
  sites: [here, there]
  rtt_ms: [[2, 20], [20, 2]]
  mtu: 9000
coordinators: [here]
archive: {site: here, up_mbit: 200, down_mbit: 200}
peers:
  - {name: home, count: 7, site: there, up_mbit: 20, down_mbit: 100}
  - {name: uni, count: 4, site: here, up_mbit: 200, down_mbit: 200, compute: 2}
  - {name: late, site: there, up_mbit: 20, down_mbit: 20, joins_at_round: 4}
work:
  {stages: 2, vector_mb: 0.2, state_mb: 20, values: gradients, overlap: true, deadline_s: 10, rounds: 18,
   microbatches: 60, microbatch_tokens: 128, activation_values: 4096, compute_s: 0.2, update_s: 0.1, graphs: 2}
faults:
  - {round: 5, at: pipeline, after_s: 0.5, do: freeze, who: busiest, for_s: 3}
  - {round: 8, at: upload, do: leave, who: worker}
  - {round: 11, at: pipeline, after_s: 0.5, do: yield, who: worker, for_s: 6}
  - {round: 14, at: upload, after_s: 0.05, do: kill, who: busiest, for_s: 2}
