# H44: the systemd unit had no way to pass `--trust-disk` once

**Found by** a review of the assumptions about systemd (lead 5), and confirmed by reading the unit and the manual.

**Cause.** `ExecStart` was fixed. A drop-in keeps the option for every later reboot, and a manual start as root creates files that `User=wold` cannot open.

**Fix.** The unit passes `$WOLD_SERVER_OPTIONS`. The manual sets it with `systemctl set-environment` for one restart. No reboot preserves that, even if
the operator forgets to unset it.

**Test.** None. The procedure was not run, because the test machine does not run systemd.

**Cost.** None.
