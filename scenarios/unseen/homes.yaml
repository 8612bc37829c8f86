# A hundred homes, most behind NAT, with activations that their uplinks can hardly carry.
name: unseen-homes
seed: 34
network:
  sites: [tokyo, seoul, singapore]
  rtt_ms: [[6, 35, 75], [35, 6, 80], [75, 80, 6]]
  mtu: 9000
coordinators: [tokyo, seoul, singapore]
peers:
  - {name: dsl, count: 30, site: singapore, up_mbit: 8, down_mbit: 60, access_ms: 25, compute: 1, reachable: false}
  - {name: cable, count: 35, site: tokyo, up_mbit: 15, down_mbit: 120, access_ms: 12, compute: 1.3, reachable: false}
  - {name: vdsl, count: 35, site: seoul, up_mbit: 35, down_mbit: 150, access_ms: 10, compute: 0.8}
work: {stages: 6, vector_mb: 2.5, rounds: 4, deadline_s: 30, microbatches: 600, activation_mb: 0.6, compute_s: 0.3}
