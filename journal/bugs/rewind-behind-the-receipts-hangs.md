# After a rewind behind the receipts, restarted volunteers never got in

**Fixed.** HANG

**Found by** a model testing the operator's tools from outside.

**How it showed.** A run of 4,500 steps was rewound to step 16. Volunteers that restarted before the next checkpoint handed nothing in.

**Cause.** A shelf reads the ledger once at a time. It always asked first for the receipt of step 1, which was pruned.

**Fix.** It begins with its newest checkpoint, and does not ask for a pruned receipt again within 10 s.

**Test.** `TestAReceiptThatIsPrunedKeepsNoOtherFromBeingRead`.

**Cost.** None.
