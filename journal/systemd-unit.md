# The systemd unit aborted SQL, and its heap applied to every command

**Found by** independent model testers of the HTTP API and of the guides.

**Symptoms.** Stopping the unit aborted running SQL statements. In the deployment guide's shell, `snaproll token` took 8 GiB.

**Causes.** By default systemd sends SIGTERM to every process of a unit, the SQL engines included, and stops the unit when any is killed for memory. The guide reads the environment file, whose `JAVA_OPTS` the launcher passes to every command.

**Fix.** The unit has `KillMode=mixed` and `OOMPolicy=continue`. The environment file sets `NODE_JAVA_OPTS`, which only `snaproll node` takes.

**Test.** `DeploymentFilesTest`. It checks the unit's text; no systemd was available to run it.
