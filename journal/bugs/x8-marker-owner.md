# X8: another local user could end a node through its marker

**Found by.** A model tester of access control: `access/marker_of_other_user`.

**Symptom.** A user created the marker before the node did, and truncated it later. The node crashed.

**Cause.** The node mapped a predictable path in `/dev/shm` without checking its owner or mode.

**Fix.** The node creates the file exclusively, with mode 600. It replaces a link, and a file that another user owns or can write. If it
cannot, it runs without a marker file; refusing to start would let that user keep it down.

**Test.** `MarkerSealTest.replacesAMarkerThatOtherUsersCanWrite` and `startsWithoutAMarkerIfItsPathCannotBeReplaced`, seen failing without
the fix. Only the script, which passes, uses a second user.

**Cost and limits.** While another user occupies the path, every start counts as a reboot. A private `marker_directory` prevents that.
