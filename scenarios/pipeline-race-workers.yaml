# As pipeline-race, but with only those lines that work in four stages of real-job-160. With 850 sequences a step,
# the activations outweigh the gradients as they do there. Rates are divided by 125, so that one core keeps up as a
# GPU does, and times are 2.5 times the true ones.
name: pipeline-race-workers
seed: 20
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
coordinators: [virginia]
peers:
  - {name: organiser, count: 1, site: virginia, up_mbit: 1000, down_mbit: 1000}
  - {name: fibre-frankfurt, count: 6, site: frankfurt, up_mbit: 3.2, down_mbit: 3.2, access_ms: 3}
  - {name: fibre-tokyo, count: 4, site: tokyo, up_mbit: 3.2, down_mbit: 3.2, access_ms: 3}
  - {name: uni, count: 6, site: virginia, up_mbit: 8, down_mbit: 8}
work: {vector_mb: 13, rounds: 1, deadline_s: 120}
