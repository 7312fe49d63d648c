# hazards-1: after a failed bump the hub replaces its settlement for nothing, and drops members

**Found by** the model that tested the brief's hazards, which also gave the fix.

**How it showed.** Every member was lost during a bump. When one came back, the hub replaced the first transaction at the old rate, without the others.

**Cause.** A member that returned was taken up though the newest transaction still held it.

**Fix.** Only a member that the newest transaction lacks is taken up.

**Test.** `TestABumpForWhichEveryMemberIsLateIsMadeByAChild`. **Cost.** None.
