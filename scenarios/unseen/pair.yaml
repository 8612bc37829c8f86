# Two stages of large layers: few, long microbatches and a large gradient.
name: unseen-pair
seed: 35
network:
  sites: [paris, warsaw]
  rtt_ms: [[3, 28], [28, 3]]
coordinators: [paris]
peers:
  - {name: paris, count: 5, site: paris, up_mbit: 60, down_mbit: 300, access_ms: 5, compute: 1.4}
  - {name: warsaw, count: 5, site: warsaw, up_mbit: 30, down_mbit: 150, access_ms: 8, compute: 0.9}
work: {stages: 2, vector_mb: 30, rounds: 4, deadline_s: 60, microbatches: 60, activation_mb: 2, compute_s: 1.5}
