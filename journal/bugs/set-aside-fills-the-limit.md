# Files that were set aside stopped a volunteer without a word

**Fixed.** HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** States that were set aside filled `--disk-mb`. The peer was dropped from every round, and its log said nothing. So could the remains of a download of first weights that a kill had cut short.

**Cause.** Nobody was told of a file that does not fit, and nothing removed those remains.

**Fix.** The log says each minute what does not fit, how much is set aside, where, and what to do. So do the errors of `save` and `catch_up`. The peer goes on once there is room. It removes an unfinished download at its start.

**Attacked** by somebody else: the run did stop, but `status` and the trainer were told that "no peer can aggregate", and to open a port. An abort now names the peer that has no room, how much of its folder is set aside, and what to do,
and so does the error of a result that does not fit. And one place did delete to make room: a replay dropped all the results that it had passed. It now drops only those that an archive or a state on offer has got past.
Protocol: a field in the report.

**Tests.** `TestARunWhoseDisksAreFullOfWhatIsSetAsideStopsAndSaysSo`, `TestAReplayMakesRoomOnlyWithResultsThatOthersHaveGotPast`, `TestAVolunteerIsToldThatWhatIsSetAsideFillsItsLimit`, `TestADownloadThatAKillCutShortIsRemoved`.

**Cost.** It still takes a person to make room, as such a file may be the last copy.
