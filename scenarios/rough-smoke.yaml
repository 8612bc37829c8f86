# Every kind of rough line, a competing flow each way and a reroute, in a few seconds. It checks the lab, not the speed.
name: rough-smoke
seed: 3
network:
  sites: [virginia, frankfurt]
  rtt_ms: [[5, 90], [90, 5]]
coordinators: [virginia]
peers:
  - {name: wifi,  count: 2, site: virginia,  up_mbit: 20, down_mbit: 40, reachable: false,
     line: {buffer_ms: 100, jitter_ms: 3, wander: {least: 0.5, every_s: 1}, stall: {every_s: 5, longest_s: 0.3}}}
  - {name: cable, count: 2, site: frankfurt, up_mbit: 50, down_mbit: 50,
     line: {drift: {most_ms: 20, every_s: 2}, bursts: {every_s: 3, for_ms: 10}}}
  - {name: fibre, site: frankfurt, up_mbit: 100, down_mbit: 100, line: {policer_kb: 512}}
work: {vector_mb: 2, rounds: 2, deadline_s: 60}
faults:
  - {round: 1, do: compete, who: wifi}
  - {round: 1, do: reroute, who: cable-0, add_ms: 40, for_s: 1}
  - {round: 2, do: compete, who: cable, direction: down}
