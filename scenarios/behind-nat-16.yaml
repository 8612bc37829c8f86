# Nothing can dial any peer. The fast ones connect directly through their routers, and the DSL homes need the relay.
name: behind-nat-16
seed: 47
network:
  sites: [west, east, europe]
  rtt_ms: [[5, 67, 143], [67, 5, 90], [143, 90, 5]]
coordinators: [east]
peers:
  - {name: dsl,   count: 4, site: europe, up_mbit: 10,  down_mbit: 60,  access_ms: 20, weight: 4,  nat: symmetric}
  - {name: cable, count: 6, site: east,   up_mbit: 25,  down_mbit: 200, access_ms: 12, weight: 8,  nat: double}
  - {name: flat,  count: 4, site: europe, up_mbit: 100, down_mbit: 100, access_ms: 6,  weight: 16, nat: cone}
  - {name: fibre, count: 2, site: west,   up_mbit: 300, down_mbit: 300, access_ms: 3,  weight: 32, nat: cone}
work: {vector_mb: 6, rounds: 8, deadline_s: 60, pause_s: 1}
