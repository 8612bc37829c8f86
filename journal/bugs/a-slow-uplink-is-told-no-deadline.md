# A peer with too slow an uplink is told a speed, but no deadline

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A joiner at 0.6 Mbit/s stayed out of every step. Only the organiser's `status` named a deadline that would do.

**Cause.** The drop for a slow uplink had a sentence of its own, without that advice.

**Fix.** It now names one, from the estimate of that uplink.

**Test.** `TestAPeerWithTooSlowAnUplinkIsToldWhichDeadlineWouldDo`.
