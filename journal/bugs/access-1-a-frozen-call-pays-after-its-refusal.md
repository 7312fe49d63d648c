# access-1: a call that lay in a frozen machine pays after its key was refused

**Found by** the model that tested access. A named token's withdrawal lay unread in a machine that was frozen for 4 s. Its repeat was refused at another machine, and the first then made it.

**Cause.** A machine remembers a freeze for one second of running, and a call asked about it only inside the node's method. The check of a token, the audit record and the look-up of a channel came first, and can take longer than that after a thaw.

**Fix.** `front.ServeHTTP` dates every request with `Node.Dated` before anything can wait, and the context carries that time. So it covers every keyed call, whatever comes before its method. It costs one more lock and context for each call.

**Test.** `TestACallKeepsTheAgeOfAFreezeHoweverLongItsChecksTake`.
