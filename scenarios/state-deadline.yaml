# The joiner's link is slower than the steps come, and the state takes it over two deadlines. It must get in all the same.
# It is omitted until then: no step may wait for longer than the deadline.
name: state-deadline
seed: 5
network:
  sites: [west, east]
  rtt_ms: [[2, 20], [20, 2]]
  mtu: 9000
coordinators: [west]
peers:
  - {name: club, count: 4, site: west, up_mbit: 20, down_mbit: 20}
  - {name: slow, count: 1, site: east, up_mbit: 5, down_mbit: 5, joins_at_round: 12}
work: {vector_mb: 1, state_mb: 8, rounds: 60, deadline_s: 5}
