# raft-11: an override that came to nothing keeps the second machine from returning

**Found by** the model that tested replication.

**How it showed.** One machine was dead and sidelined, and a second down. After an override on the survivor, the second came back and waited for the dead one.

**Cause.** The survivor stopped vouching for the sideline as soon as it was told to give the dead machine its say.

**Fix.** It stops only once a message of that machine's has been acted on. Until then no record can rest on it. A waiver that is unused when the group next commits is dropped.

**Test.** `TestAnOverrideThatIsNeverUsedKeepsNobodyOut`.

**Cost.** None found.
