# Eight trainers whose compute differs tenfold, for scripts/benchmarks/training-race. The slowest uplinks have one of the fastest
# processors and one of the slowest. The vector is that script's model.
name: unequal-8
seed: 18
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
coordinators: [virginia]
peers:
  - {name: ada, count: 1, site: virginia, up_mbit: 300, down_mbit: 300, compute: 1}
  - {name: ben, count: 1, site: frankfurt, up_mbit: 10, down_mbit: 100, access_ms: 20, compute: 1}
  - {name: cai, count: 1, site: tokyo, up_mbit: 20, down_mbit: 200, access_ms: 12, compute: 0.5}
  - {name: dee, count: 1, site: frankfurt, up_mbit: 300, down_mbit: 300, compute: 0.5}
  - {name: eli, count: 1, site: virginia, up_mbit: 50, down_mbit: 200, access_ms: 8, compute: 0.25}
  - {name: fay, count: 1, site: tokyo, up_mbit: 100, down_mbit: 100, access_ms: 8, compute: 0.25}
  - {name: gus, count: 1, site: virginia, up_mbit: 10, down_mbit: 100, access_ms: 20, compute: 0.1}
  - {name: hal, count: 1, site: frankfurt, up_mbit: 200, down_mbit: 200, access_ms: 3, compute: 0.1}
work: {vector_mb: 5.35, rounds: 1, deadline_s: 30}
