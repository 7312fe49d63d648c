# lead: a hangup ends a node with no line in its log

**Found by** the model that fixed the cluster, while it looked for why a frozen process had once died with no log line. No record of that run was kept, so this is a way to get the same, and not proof of its cause.

**How it showed.** A script started a node in a process group of its own, froze it, and ended. The node was gone, and its last line was `ready`, in 2 of 2 runs.

**Cause.** The kernel sends SIGHUP to a group that loses its last parent while a member is stopped. The node left that signal to its default, which ends it at once, as a closed terminal did too.

**Fix** (`cmd/spliced/main.go`). SIGHUP stops a node as SIGTERM does, unless it was started with that signal ignored, as by `nohup`. The line `stopping` names the signal.

**Test.** `TestAHangupStopsANodeInGoodOrderAndIsLogged`, which failed before. The script's node now logs the hangup.

**Wrong guess.** That a node which stops itself closes its API before it says why. `Host.stop` logs first.
