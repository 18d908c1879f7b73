# N22: `deploy` accepted swapped columns with DNS names

**Found by** a [trial of the manual](../manual-trial.md).

**Symptom.** `a db1.example.test` became the host `a` in the site `db1.example.test`, and `a db1` likewise.

**Cause.** The check recognized only IP addresses.

**Fix.** A new cluster refuses a line whose site has a dot and whose host has none. Three lines without a dot are valid in both orders, so they are refused if every site resolves to an address and no host does.
More lines with swapped columns list a host twice.

**Tests.** `DeploymentTest.refusesSwappedColumnsWithDnsNames`, and `refusesSwappedColumnsWithUnqualifiedNames`, which supplies the resolver's answers. `refusesSwappedColumnsWhoseHostsResolve` runs the command, and `refusesSwappedColumnsWhoseHostsDoNotResolve` is expected to fail.

**Cost.** A new cluster whose site has a dot needs qualified host names. With three unqualified hosts, `deploy` makes up to six DNS lookups.

**Why the remainder has no fix.** Without addresses, `a db1` and `db1 a` differ only in the spelling of names, and each string is valid as a host and as a site. A refusal of the first therefore also refuses a correct file: that of hosts named `a`, `b` and `c`.
A rule on spelling, such as "a host has a digit", fails for the sites `dc1` to `dc3`, and would break files that 0.4.0 accepts. So would a demand that the hosts resolve, since the files may be generated before the machines exist.
The tests show the contradiction: the expected failure demands the refusal of the same three lines, with the same answers of the resolver, that `refusesSwappedColumnsWithUnqualifiedNames` demands be accepted. `deploy` has no other input.
Only another syntax, such as `site=a`, could tell the two apart, and only if it were mandatory for these files. That was not built: it refuses the correct `db1 a` as well, so every script that generates such a file would break.
The mistake loses nothing: `cluster found` reaches no node, so the cluster never has data.
