# Two linked groups, and in every other round one of their large owners is cut from twelve small members.
name: linked-cuts
seed: 4
network:
  sites: [oregon, london, seoul, tokyo, virginia, frankfurt]
  rtt_ms:
    - [5, 136, 124, 96, 67, 143]
    - [136, 5, 238, 210, 76, 14]
    - [124, 238, 5, 34, 172, 235]
    - [96, 210, 34, 5, 143, 223]
    - [67, 76, 172, 143, 5, 90]
    - [143, 14, 235, 223, 90, 5]
  mtu: 9000
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: cable, count: 20, site: oregon, up_mbit: 80, down_mbit: 600, access_ms: 12, weight: 4}
  - {name: flat, count: 16, site: london, up_mbit: 90, down_mbit: 90, access_ms: 8, weight: 4}
  - {name: metro, count: 12, site: seoul, up_mbit: 100, down_mbit: 100, access_ms: 6, weight: 8}
  - {name: fibre, count: 10, site: tokyo, up_mbit: 150, down_mbit: 150, access_ms: 3, weight: 16}
  - {name: uni-us, count: 2, site: virginia, up_mbit: 1000, down_mbit: 1000, weight: 64}
  - {name: uni-eu, count: 4, site: frankfurt, up_mbit: 300, down_mbit: 300, weight: 64}
work: {vector_mb: 50, rounds: 12, deadline_s: 60, group_size: [16, 40]}
faults:
  - {round: 2, after_s: 2, do: cut, who: uni-eu-0, from: metro, for_s: 11}
  - {round: 4, after_s: 2, do: cut, who: uni-eu-1, from: metro, for_s: 11}
  - {round: 6, after_s: 2, do: cut, who: uni-eu-2, from: metro, for_s: 11}
  - {round: 8, after_s: 2, do: cut, who: uni-eu-3, from: metro, for_s: 11}
  - {round: 10, after_s: 2, do: cut, who: uni-us-0, from: metro, for_s: 11}
  - {round: 12, after_s: 2, do: cut, who: uni-us-1, from: metro, for_s: 11}
