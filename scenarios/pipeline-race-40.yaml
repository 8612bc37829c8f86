# As pipeline-race, but with the real job's mix of lines, which takes at least 40 volunteers.
name: pipeline-race-40
seed: 20
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
coordinators: [virginia]
peers:
  - {name: organiser, count: 1, site: virginia, up_mbit: 1000, down_mbit: 1000}
  - {name: dsl, count: 6, site: frankfurt, up_mbit: 0.2, down_mbit: 2, access_ms: 25}
  - {name: cable, count: 12, site: virginia, up_mbit: 0.4, down_mbit: 4, access_ms: 12}
  - {name: vdsl, count: 8, site: frankfurt, up_mbit: 1, down_mbit: 6, access_ms: 10}
  - {name: flat, count: 6, site: tokyo, up_mbit: 2, down_mbit: 2, access_ms: 8}
  - {name: fibre, count: 5, site: frankfurt, up_mbit: 8, down_mbit: 8, access_ms: 3}
  - {name: uni, count: 3, site: virginia, up_mbit: 20, down_mbit: 20}
work: {vector_mb: 13, rounds: 1, deadline_s: 120}
