# An overtaken order let the last peers go before the archive had the last step

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

An old order with `stay = false` arrived after a newer one, and was believed. So were its advice, its pace, its duties and its course.

**Cause.** Orders of one epoch had no number.

**Fix.** The conductor numbers its orders, and a peer ignores the whole of one that has been overtaken (`pb.Rank`, in `control.Lines` and the simulator alike).
Two siblings went with it: an overtaken order made its slow line the way to the conductor, and two lines could each accept an order and then obey them the wrong way round.

**Tests.** `TestAnOldOrderLetsNoPartingPeerGo`, `TestAnOvertakenOrderIsNotObeyed`.

**Cost.** Protocol: `Order.number`. An overtaken order counts as lost, so a receipt in it comes with a reminder or from the ledger.

**Attacked** by somebody else, by reading only: numbers across epochs, and orders without one. Nothing was found.
