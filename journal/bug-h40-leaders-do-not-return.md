# H40: leaders do not return while messages are reordered

**Found by** the simulator. **Open.** The cause was not traced, and no test shows it.

**Symptom.** Under load, with each message between sites delayed separately by 38 ms, leaders often did not return to a restarted node within 80 to 120 s.
