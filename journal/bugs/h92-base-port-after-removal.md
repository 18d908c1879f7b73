# H92: `deploy` shifted the base port after a removal

**Found by** a model tester of the operator's tools: `deploy_base_port_after_removal`.

**Symptom.** After `remove-node` of the newest host's first node, new hosts got a base port that was higher by 2. Without new hosts, the
original `--base-port` could be refused.

**Cause.** `Deployment` took the port of a host's first remaining node as its base port.

**Fix.** A removal records `base_port` in `cluster.json`, on the host's remaining nodes. The removed node's configuration file is no
substitute, because the host's directory may be missing.

**Limit.** A removal by an earlier release recorded nothing, so pass `--base-port` for the next host.

**Test.** `DeploymentTest.inheritsBasePortAfterRemovalOfFirstNode` fails without the fix. The script passes.

**Cost.** One optional key in `cluster.json`.
