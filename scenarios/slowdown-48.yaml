# In mid-step the eight fastest computers, which are two fifths of the compute, slow down fivefold, and stay so.
name: slowdown-48
seed: 1
network:
  sites: [tokyo, seoul, frankfurt, london, virginia, oregon]
  rtt_ms:
    - [5, 34, 223, 210, 143, 96]
    - [34, 5, 235, 238, 172, 124]
    - [223, 235, 5, 14, 90, 143]
    - [210, 238, 14, 5, 76, 136]
    - [143, 172, 90, 76, 5, 67]
    - [96, 124, 143, 136, 67, 5]
  mtu: 9000
coordinators: [virginia, frankfurt, london]
peers:
  - {name: gamer,  count: 4,  site: oregon,    up_mbit: 50,  down_mbit: 300, access_ms: 8,  compute: 3}
  - {name: rig,    count: 4,  site: london,    up_mbit: 100, down_mbit: 100, access_ms: 4,  compute: 3, reachable: false}
  - {name: uni,    count: 6,  site: frankfurt, up_mbit: 200, down_mbit: 200, compute: 1}
  - {name: flat,   count: 18, site: virginia,  up_mbit: 30,  down_mbit: 150, access_ms: 8,  compute: 1, reachable: false}
  - {name: dsl,    count: 16, site: tokyo,     up_mbit: 15,  down_mbit: 80,  access_ms: 15, compute: 0.8}
work: {stages: 4, vector_mb: 6, state_mb: 18, rounds: 10, deadline_s: 40, microbatches: 300, activation_mb: 0.15, compute_s: 0.5}
faults:
  - {round: 3, at: pipeline, after_s: 4, do: slow, who: gamer, compute: 0.6}
  - {round: 3, at: pipeline, after_s: 4, do: slow, who: rig, compute: 0.6}
