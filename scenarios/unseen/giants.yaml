# A few servers among many laptops: compute differs thirtyfold.
name: unseen-giants
seed: 33
network:
  sites: [west, east, europe]
  rtt_ms: [[5, 60, 150], [60, 5, 85], [150, 85, 5]]
  mtu: 9000
coordinators: [west, east, europe]
peers:
  - {name: server, count: 4, site: east, up_mbit: 400, down_mbit: 400, compute: 9}
  - {name: desktop, count: 11, site: west, up_mbit: 40, down_mbit: 250, access_ms: 10, compute: 1.5}
  - {name: laptop, count: 35, site: europe, up_mbit: 25, down_mbit: 100, access_ms: 15, compute: 0.3, reachable: false}
work: {stages: 5, vector_mb: 4, state_mb: 12, rounds: 4, deadline_s: 30, microbatches: 500, activation_mb: 0.2, compute_s: 0.7}
