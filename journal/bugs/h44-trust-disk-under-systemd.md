# H44: the systemd unit had no way to pass `--trust-disk` once

**Found by** a review of the assumptions about systemd (lead 5), and confirmed by reading the unit and the manual.

**Cause.** `ExecStart` was fixed. A drop-in keeps the option for every later reboot, and a manual start as root creates files that `User=wold` cannot open.

**Fix.** The unit passes `$WOLD_SERVER_OPTIONS`. The manual sets it with `systemctl set-environment` for one restart. No reboot preserves that, even if
the operator forgets to unset it.

**Test.** `SystemdUnitTest` runs the unit's `ExecStart` through the launcher, on a node without its marker while a site is down. The node waits without the
manual's variable, and forms a majority with it. The test fails if the unit lacks the variable. `sh` expands the line, because the test machine does not
run systemd, so `systemctl set-environment` itself was not run.

**Cost.** None.
