# clients-11: text from the invoice token runs as a formula

**Found by** the model that tested the clients.

**How it showed.** `A1;=6*7;` gave 42 in a spreadsheet that splits at semicolons.

**Cause.** Only the first character was guarded.

**Fix.** So is the one after each semicolon, tab and line break.

**Tests.** `TestNoCellOfAUsersTextIsAFormula`.

**Wrong guess.** One regular expression, which let a leading semicolon use up the match that the next character needed.
