# warder-6: for a second after a dump was restored, old states passed for sealed

Found by the model that tested the restores of the vault and the tower. A restore that came just after a `pg_restore` under a running front got 500,000 sat for a true 700,000, as sealed.

**Cause.** The database was judged on each new connection and once a second, and a dump ends no connection.

**Fix.** The query with which every call begins also checks that the tables are those of the last verdict, and that this front's count of verdicts has not gone back. Otherwise the call is `unavailable`, until the next verdict.

**Test.** `TestADumpThatIsRestoredUnderAFrontGivesNoHeadUntilItIsJudged`.

**Cost.** One more look-up by primary key in each call.
