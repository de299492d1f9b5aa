# A variable with a dot or dash in its name was dropped

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `log.level` was accepted and shown by `inspect`, but the command ran with its default where `/bin/sh` is dash.
- **Cause:** dash removes every name that is no shell identifier from its environment.
- **Fix:** Plans and restarts refuse such names. `env 'log.level=x' program` sets one on every shell.
- **Test:** `InvalidWorkflowTest`, the row with `log.level`.
