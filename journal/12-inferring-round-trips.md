# Inferring round trips and sites

## The problem

A coordinator knows each peer's round trip to the coordinators and to some peers of its stage. The planner asks about
any pair, and needs to know which peers share a site, so that no stage lives on one alone. The dangerous mistake is
to *part* one site in two: a stage then looks safe and is not.

## Two ways

**Network coordinates**, as in Vivaldi: a point and a height for each machine, fitted to all samples, then clustered.
I expected this to be the answer.

**Sites first.** An access link adds the same time to every path, so two peers of one site differ by the same amount
towards every coordinator. Peers whose differences agree within 20 ms form a site. Then each sample between two
peers speaks for their two sites, and a pair of sites without samples gets the shortest detour through a coordinator.

640 peers on measured matrices, with access links of 0 to 25 ms, 1 ms of noise and three coordinators. Cells are the
median and the 90th percentile of the error over all pairs, and the share of same-site pairs that were parted, in %.

| | 10 regions, coordinators only | 10 regions, 40 neighbours | 48 cities, coordinators only | 48 cities, 40 neighbours |
| --- | --- | --- | --- | --- |
| coordinates, 2 dimensions | 4.9, 40, 7 | 4.2, 23, 8 | 12.8, 60, 23 | 7.4, 26, 23 |
| 3 dimensions | 5.6, 46, 25 | 4.8, 17, 27 | 12.0, 57, 39 | 7.6, 27, 49 |
| 4 dimensions | 5.4, 45, 35 | 4.9, 17, 31 | 12.2, 55, 43 | 7.6, 28, 57 |
| **sites first** | 5.0, 33, 0.6 | 1.1, 6, 0.6 | 8.0, 67, 8 | 4.7, 29, 8 |

Coordinates part sites because three landmarks do not pin a point and a height, and more dimensions make that worse.
Sites first is better on the median and on parting, a little worse in the cities' tail, and takes 10 ms instead
of 130. It is what `internal/bandwidth/latency` does.

With one coordinator it can only tell near from far: 4 sites for the 10 regions, a median error of 11%. Coordinates
made 63 to 313 sites of them. Sites are about nearness only: two towns on one power grid may still be told apart.

```sh
go test ./internal/bandwidth/latency -run - -bench . -scenario FILE
```
