# For comparing commit rules, so there is no barrier between rounds. Most peers could end a round in 5 s, but three
# need 8 s for the result and two need 13 s. A peer dies in every other round, which makes the others download again.
name: slow-downlinks
seed: 45
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
  mtu: 9000
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: rural,  count: 2,  site: tokyo,     up_mbit: 20,  down_mbit: 7.5, access_ms: 30, reachable: false}
  - {name: shared, count: 3,  site: frankfurt, up_mbit: 20,  down_mbit: 12,  access_ms: 20, reachable: false}
  - {name: cable,  count: 10, site: virginia,  up_mbit: 20,  down_mbit: 200, access_ms: 12}
  - {name: flat,   count: 6,  site: frankfurt, up_mbit: 100, down_mbit: 100, access_ms: 8}
  - {name: fibre,  count: 3,  site: tokyo,     up_mbit: 400, down_mbit: 400, access_ms: 3}
work: {vector_mb: 12, rounds: 12, deadline_s: 24, pause_s: 3, no_barrier: true}
faults:
  - {round: 3,  after_s: 4, do: kill, who: "any:cable"}
  - {round: 5,  after_s: 2, do: kill, who: "any:flat"}
  - {round: 7,  after_s: 4, do: kill, who: "any:cable"}
  - {round: 9,  after_s: 4, do: kill, who: largest-owner}
  - {round: 11, after_s: 6, do: kill, who: "any:cable"}
