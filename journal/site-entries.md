# Sites are entries of the cluster map

**Problem.** A site's slot was its position among the sorted names, and the first name of the nearest pair led. An operator could not keep leaders
out of a small site, or move them to the clients' site, except by creating a cluster with other names.

**Decision.** The map lists `Site(name, leaderPriority, capacity)` in slot order. Only a new cluster and the decoder of earlier maps sort names.
The controller orders the sites by priority, capacity, round trip and slot. With the defaults the first two tie, so an upgrade moves no leader.
A preferred site that lacks replicas is swapped with the second as before.

| meaning of capacity | verdict |
| --- | --- |
| The percentage of the leaders that a site may hold | Rejected. A value of 90 would spread the leaders although `leader_sites` is 1, and marks then last about 200 ms instead of 42 ([leader-site](leader-site.md)) |
| Derived from the node count | Rejected. Machines differ in size, and an existing cluster with unequal sites would move its leaders at the upgrade |
| A relative weight that orders the sites, and divides the leaders only with `leader_sites = 2` | Chosen. Its drawback is that any difference outweighs the round trips, so the manual asks for equal values where sites suffice |

None of these was benchmarked. A site has no numeric id, because its slot is one. Replacing a site by another name is not built: it needs
a new entry in the same slot, and nodes still check their site against the founders.

**Tests.** `LeaderSiteSelectorTest`, `ControllerTest`, `TopologyTest`, and `SiteCommandTest` on real processes.
