# After an upgrade, `export` said that a replica had trained alone

**Fixed.** MINOR

**Found by** a tester of the operator's tools.

**How it showed.** Three replicas trained under `394f3b0`. After the upgrade all were lost, and newcomers went on from the archive's old state of step 17. Each later export noted that one replica had trained alone up to there.

**Cause.** That release did not record which states two replicas had agreed on, so its states count as one replica's word. The note named only the usual reason for that.

**Fix.** It names both. The note itself stays, as nothing on the disks shows how many had computed that state.

**Tests.** `TestTheNoteOnOneReplicasWordAllowsForAnOlderRelease`.

**Cost.** None.

**What failed.** Nothing else was built. To count old states as agreed would hide a real lone word of that release.
