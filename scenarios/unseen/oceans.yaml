# Good links, far apart, with some loss.
name: unseen-oceans
seed: 32
network:
  sites: [sydney, saopaulo, london, mumbai]
  rtt_ms: [[4, 310, 270, 150], [310, 4, 190, 300], [270, 190, 4, 120], [150, 300, 120, 4]]
  loss_percent: 0.05
  mtu: 9000
coordinators: [london, mumbai, sydney]
peers:
  - {name: sydney, count: 6, site: sydney, up_mbit: 150, down_mbit: 150, compute: 2}
  - {name: saopaulo, count: 6, site: saopaulo, up_mbit: 80, down_mbit: 160, compute: 1}
  - {name: london, count: 6, site: london, up_mbit: 200, down_mbit: 200, compute: 1.5}
  - {name: mumbai, count: 6, site: mumbai, up_mbit: 60, down_mbit: 60, compute: 0.6}
work: {stages: 4, vector_mb: 10, rounds: 4, deadline_s: 30, microbatches: 250, activation_mb: 0.3, compute_s: 0.45}
