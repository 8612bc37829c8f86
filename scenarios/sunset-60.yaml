# Volunteers follow the sun. Over three steps Asia, 40% of the swarm, goes to bed, and as many wake up in America.
# Asia's lines are the slowest, so a plan gathers them in the last stages, which then lose most of their peers.
name: sunset-60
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
  - {name: uni,     count: 6,  site: frankfurt, up_mbit: 200, down_mbit: 200, compute: 1.5}
  - {name: flat,    count: 18, site: london,    up_mbit: 30,  down_mbit: 150, access_ms: 8,  compute: 1,   reachable: false}
  - {name: office,  count: 12, site: virginia,  up_mbit: 60,  down_mbit: 60,  access_ms: 3,  compute: 0.7}
  - {name: dusk,    count: 8,  site: tokyo,     up_mbit: 15,  down_mbit: 100, access_ms: 10, compute: 1.2}
  - {name: evening, count: 8,  site: seoul,     up_mbit: 15,  down_mbit: 80,  access_ms: 15, compute: 0.8, reachable: false}
  - {name: night,   count: 8,  site: seoul,     up_mbit: 20,  down_mbit: 100, access_ms: 12, compute: 1}
  - {name: dawn,    count: 8,  site: virginia,  up_mbit: 25,  down_mbit: 200, access_ms: 10, compute: 0.6, joins_at_round: 4, reachable: false}
  - {name: morning, count: 8,  site: oregon,    up_mbit: 40,  down_mbit: 100, access_ms: 8,  compute: 1.6, joins_at_round: 5}
  - {name: noon,    count: 8,  site: oregon,    up_mbit: 12,  down_mbit: 60,  access_ms: 15, compute: 0.9, joins_at_round: 6}
work: {stages: 4, vector_mb: 6, state_mb: 18, rounds: 12, deadline_s: 40, microbatches: 300, activation_mb: 0.15, compute_s: 0.5}
faults:
  - {round: 4, at: pipeline, after_s: 3, do: leave, who: dusk}
  - {round: 5, at: pipeline, after_s: 5, do: kill, who: evening}
  - {round: 6, at: pipeline, after_s: 7, do: leave, who: night}
