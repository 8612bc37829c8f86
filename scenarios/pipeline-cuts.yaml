# Cuts that begin during the microbatches, and end around the time when the averaging begins.
name: pipeline-cuts
seed: 27
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
  mtu: 9000
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: dsl, count: 4, site: tokyo, up_mbit: 10, down_mbit: 100, access_ms: 25, compute: 0.5, reachable: false}
  - {name: flat, count: 6, site: frankfurt, up_mbit: 50, down_mbit: 100, compute: 2}
  - {name: fibre, count: 14, site: virginia, up_mbit: 200, down_mbit: 200, compute: 1}
work: {stages: 3, vector_mb: 2, rounds: 16, deadline_s: 10, group_size: [2, 6], microbatches: 160, activation_mb: 0.05, compute_s: 0.1}
faults:
  - {round: 2, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 4, one_way: true}
  - {round: 3, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 10, one_way: true}
  - {round: 4, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 5}
  - {round: 5, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 11}
  - {round: 6, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 6, one_way: true}
  - {round: 7, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 12, one_way: true}
  - {round: 8, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 7}
  - {round: 9, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 13}
  - {round: 10, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 8, one_way: true}
  - {round: 11, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 10.5, one_way: true}
  - {round: 12, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 9}
  - {round: 13, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 11.5}
  - {round: 14, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 4.5, one_way: true}
  - {round: 15, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 12.5, one_way: true}
  - {round: 16, at: pipeline, after_s: 1, do: cut, who: any, from: "site:virginia", for_s: 9.5}
