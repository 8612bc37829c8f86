# What scaling the vector down hides. A real stage (650 MB) takes 13 times as long as 50 MB, so 1% churn a minute
# puts as many deaths into one round as 13% does here: about seven. Some downlinks need 13 s for the result.
name: attrition-80
seed: 15
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, ohio, tokyo, seoul, london, frankfurt, ireland]
  rtt_ms:
    - [5, 67, 49, 96, 124, 136, 143, 124]
    - [67, 5, 11, 143, 172, 76, 90, 67]
    - [49, 11, 5, 130, 159, 86, 99, 77]
    - [96, 143, 130, 5, 34, 210, 223, 199]
    - [124, 172, 159, 34, 5, 238, 235, 228]
    - [136, 76, 86, 210, 238, 5, 14, 12]
    - [143, 90, 99, 223, 235, 14, 5, 24]
    - [124, 67, 77, 199, 228, 12, 24, 5]
  path_mbit:
    - [2000, 790, 1100, 523, 460, 420, 404, 482]
    - [790, 2000, 1120, 524, 500, 1160, 1020, 1050]
    - [1100, 1120, 2000, 694, 529, 1050, 799, 1140]
    - [523, 524, 694, 2000, 1100, 366, 360, 465]
    - [460, 500, 529, 1100, 2000, 342, 358, 335]
    - [420, 1160, 1050, 366, 342, 2000, 1140, 1090]
    - [404, 1020, 799, 360, 358, 1140, 2000, 1080]
    - [482, 1050, 1140, 465, 335, 1090, 1080, 2000]
  mtu: 9000
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: rural,  count: 7,  site: ireland,   up_mbit: 10,   down_mbit: 30,   access_ms: 30, weight: 4,  reachable: false}
  - {name: dsl,    count: 11, site: virginia,  up_mbit: 10,   down_mbit: 60,   access_ms: 25, weight: 4,  reachable: false}
  - {name: cable,  count: 22, site: frankfurt, up_mbit: 20,   down_mbit: 200,  access_ms: 12, weight: 16}
  - {name: vdsl,   count: 15, site: seoul,     up_mbit: 40,   down_mbit: 120,  access_ms: 10, weight: 8}
  - {name: busy,   count: 6,  site: ohio,      up_mbit: 50,   down_mbit: 300,  access_ms: 10, weight: 64, ready_after_s: 18}
  - {name: flat,   count: 11, site: london,    up_mbit: 100,  down_mbit: 100,  access_ms: 8,  weight: 8}
  - {name: fibre,  count: 5,  site: tokyo,     up_mbit: 300,  down_mbit: 300,  access_ms: 3,  weight: 32}
  - {name: uni,    count: 3,  site: oregon,    up_mbit: 1000, down_mbit: 1000, weight: 32}
work: {vector_mb: 50, rounds: 8, deadline_s: 80}
churn: {percent_per_minute: 13}
faults:
  - {round: 3, after_s: 39, do: kill, who: "any:dsl"}          # its upload is nearly done
  - {round: 3, after_s: 46, do: kill, who: largest-owner}      # and then an owner, while the result is sent again
  - {round: 3, after_s: 50, do: kill, who: "any:rural"}
  - {round: 6, after_s: 36, do: kill, who: "percent:10"}
