# A second YAML document of the configuration was ignored

**Found by** the independent check of the clients.

**Symptom.** Two fragments that each start with `---` were joined. The alias in the second had no effect, and an erasure completed while a record with that key stayed.

**Cause.** `config.Load` decoded one document and did not read on.

**Fix.** A further document that is not empty is an error.

**Test.** `TestLoadNamesCauseOfError`.

**Cost.** A node with such a file no longer starts.
