# No pipeline: one stage of two linked groups that only averages.
name: unseen-flat
seed: 38
network:
  sites: [oslo, madrid, boston]
  rtt_ms: [[4, 55, 105], [55, 4, 100], [105, 100, 4]]
  mtu: 9000
coordinators: [oslo, madrid, boston]
peers:
  - {name: oslo, count: 10, site: oslo, up_mbit: 120, down_mbit: 120}
  - {name: madrid, count: 20, site: madrid, up_mbit: 45, down_mbit: 300, access_ms: 8}
  - {name: boston, count: 10, site: boston, up_mbit: 35, down_mbit: 150, access_ms: 12, reachable: false}
work: {vector_mb: 25, group_size: [8, 24], rounds: 4, deadline_s: 60}
