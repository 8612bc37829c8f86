# A hand-in's padded list of cells reached schedules and receipts

**Fixed.** SECURITY

**Found by** a model reading the code.

**How it showed.** With scripted peers, a hand-in that named millions of cells beyond the step's 60 committed, and the receipt named them all. A list of 1 MB passes the door.

**Cause.** The table checked a clipped copy, and the round kept the peer's message.

**Fix.** A seat decodes its hand-in's contributions once, and schedules and receipts are made from that copy.

**Test.** `TestAReceiptHasTheCellsThatWereCheckedAndNotAPeersList`.

**Cost.** None. The leader no longer decodes every contribution at every tick.
