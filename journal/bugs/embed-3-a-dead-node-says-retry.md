# embed-3: a node that had stopped itself told its app to retry for ever

Found by the model that tested embedding.

**How it showed.** After a write had failed on a full disk, calls were `no_answer` and retryable, `GetInfo` succeeded, and nothing watched the chain.

**Cause.** Only `spliced run` watched the Host. In an app, each refusal of a stopped Host passed for a cancelled call.

**Fix.** Package `phone` fails every call, stream and wait with `stopped` and the cause, as it now does after `Close`.

**Test.** `TestANodeThatHasStoppedItselfSaysSo`.
