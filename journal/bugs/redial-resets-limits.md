# A key got a fresh allowance each time that it dialled

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** One key was served 10,700 calls in 4 s, where 100 a second are promised.

**Cause.** Its limiters were forgotten with its last connection.

**Fix.** They last a minute longer, by when they are full again.

**Test.** control: `TestDiallingAgainRenewsNoAllowance`.

**Cost.** None.

**Attacked** by somebody else: the limit on calls could [hang up on an honest peer](many-questions-hang-up.md).
