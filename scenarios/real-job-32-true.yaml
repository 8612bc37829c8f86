# The workers of real-job-160 with nothing divided by ten, which shows what coding and copying really cost.
# Run it on several machines, with four cores for each peer.
name: real-job-32-true
seed: 33
scale: 1
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, ohio, tokyo, seoul, singapore, london, frankfurt, ireland]
  rtt_ms:
    - [5, 67, 49, 96, 124, 163, 136, 143, 124]
    - [67, 5, 11, 143, 172, 230, 76, 90, 67]
    - [49, 11, 5, 130, 159, 197, 86, 99, 77]
    - [96, 143, 130, 5, 34, 73, 210, 223, 199]
    - [124, 172, 159, 34, 5, 74, 238, 235, 228]
    - [163, 230, 197, 73, 74, 5, 169, 155, 179]
    - [136, 76, 86, 210, 238, 169, 5, 14, 12]
    - [143, 90, 99, 223, 235, 155, 14, 5, 24]
    - [124, 67, 77, 199, 228, 179, 12, 24, 5]
  path_mbit:
    - [2000, 790, 1100, 523, 460, 341, 420, 404, 482]
    - [790, 2000, 1120, 524, 500, 364, 1160, 1020, 1050]
    - [1100, 1120, 2000, 694, 529, 452, 1050, 799, 1140]
    - [523, 524, 694, 2000, 1100, 1010, 366, 360, 465]
    - [460, 500, 529, 1100, 2000, 1140, 342, 358, 335]
    - [341, 364, 452, 1010, 1140, 2000, 500, 535, 492]
    - [420, 1160, 1050, 366, 342, 500, 2000, 1140, 1090]
    - [404, 1020, 799, 360, 358, 535, 1140, 2000, 1080]
    - [482, 1050, 1140, 465, 335, 492, 1090, 1080, 2000]
coordinators: [virginia, frankfurt, tokyo]
archive: {site: virginia, up_mbit: 1000, down_mbit: 1000}
peers:
  - {name: fibre-oregon, count: 1, site: oregon, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 1}
  - {name: fibre-virginia, count: 4, site: virginia, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 1.5}
  - {name: fibre-ohio, count: 2, site: ohio, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.3}
  - {name: fibre-london, count: 3, site: london, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.5}
  - {name: fibre-frankfurt, count: 2, site: frankfurt, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 2}
  - {name: fibre-ireland, count: 1, site: ireland, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.5}
  - {name: fibre-tokyo, count: 2, site: tokyo, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 1.5}
  - {name: fibre-seoul, count: 2, site: seoul, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 2}
  - {name: fibre-singapore, count: 3, site: singapore, up_mbit: 400, down_mbit: 400, access_ms: 3, compute: 0.3}
  - {name: uni-oregon, count: 1, site: oregon, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3}
  - {name: uni-virginia, count: 2, site: virginia, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 2}
  - {name: uni-ohio, count: 2, site: ohio, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 1.5}
  - {name: uni-london, count: 1, site: london, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3}
  - {name: uni-frankfurt, count: 2, site: frankfurt, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 2}
  - {name: uni-ireland, count: 1, site: ireland, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3}
  - {name: uni-tokyo, count: 1, site: tokyo, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 1.5}
  - {name: uni-seoul, count: 1, site: seoul, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 2}
  - {name: uni-singapore, count: 1, site: singapore, up_mbit: 1000, down_mbit: 1000, access_ms: 0, compute: 3}
work:
  {stages: 8, vector_mb: 650, state_mb: 1950, values: gradients, noise: 0.05, overlap: true, deadline_s: 60, rounds: 14,
   microbatches: 500, microbatch_tokens: 2048, activation_values: 4194304, compute_s: 0.05}
