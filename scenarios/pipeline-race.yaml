# The real job in small, for scripts/benchmarks/pipeline-race, which makes the run. A stage has a fiftieth of the real one's
# parameters, so each link has a fiftieth of its rate, and the times are true. One core then computes a step's share
# in about the time that a volunteer's GPU does.
name: pipeline-race
seed: 19
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
coordinators: [virginia]
peers:
  - {name: organiser, count: 1, site: virginia, up_mbit: 1000, down_mbit: 1000}
  - {name: cable, count: 4, site: virginia, up_mbit: 0.4, down_mbit: 4, access_ms: 12}
  - {name: vdsl, count: 4, site: frankfurt, up_mbit: 1, down_mbit: 6, access_ms: 10}
  - {name: flat, count: 4, site: tokyo, up_mbit: 2, down_mbit: 2, access_ms: 8}
  - {name: fibre, count: 3, site: frankfurt, up_mbit: 8, down_mbit: 8, access_ms: 3}
  - {name: uni, count: 1, site: virginia, up_mbit: 20, down_mbit: 20}
work: {vector_mb: 13, rounds: 1, deadline_s: 120}
