# H33: SIGHUP ended a node with status 0

- **Found by** the model tester of the operator's tools.
- **Cause.** The JVM runs its shutdown hooks on SIGHUP, and `Restart=on-failure` does not restart after status 0.
- **Fix.** `wold server` ignores the signal. The unit's stop timeout now also covers the longest drain, 22 s.
- **Test.** `LauncherTest` fails without it.
- **Cost.** Closing a terminal no longer stops a node that runs in it.
