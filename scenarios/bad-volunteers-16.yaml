# The real job's keys in two minutes: an archive, a joiner, and four volunteers that misbehave, each in another way.
# A flipped sign takes too many steps to show. One that spoils a step sits the next few out, so its third alarm can be 12 steps away.
name: bad-volunteers-16
seed: 5
network:
  sites: [here, there]
  rtt_ms: [[2, 20], [20, 2]]
  mtu: 9000
coordinators: [here]
archive: {site: here, up_mbit: 200, down_mbit: 200}
peers:
  - {name: home, count: 12, site: there, up_mbit: 100, down_mbit: 100}
  - {name: uni, count: 4, site: here, up_mbit: 300, down_mbit: 300}
  - {name: late, site: here, up_mbit: 100, down_mbit: 100, joins_at_round: 3}
work:
  {stages: 2, vector_mb: 1, state_mb: 3, values: gradients, deadline_s: 20, rounds: 30,
   microbatches: 80, microbatch_tokens: 128, activation_values: 16384, compute_s: 0.05}
faults:
  - {round: 6, at: pipeline, do: misbehave, with: scale, who: home-0}
  - {round: 7, at: pipeline, do: misbehave, with: weight, who: home-1}
  - {round: 9, at: pipeline, do: misbehave, with: owner, who: uni-0}
  - {round: 10, at: pipeline, do: misbehave, with: activations, who: home-2}
  - {round: 11, do: kill, who: home-0, for_s: 1}
  - {round: 12, do: kill, who: archive, for_s: 2}
