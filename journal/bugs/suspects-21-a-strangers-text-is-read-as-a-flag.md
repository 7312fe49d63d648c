# suspects-21, access-7, suspects-31, fringe-8: the command line trusts the text that it is given

**Found by** the models that tested access and the operator's tools, and followed up leads. A destination of `--url=...` had `pay` send the admin token there, a signature of `-h` verified, the export passed escape characters on, and `--fee-ppm 0250` was 168.

**Cause.** Flags are read among the arguments, help is a success, and pflag guesses a number's base.

**Fix.** A command that takes arguments refuses `--url=` after its name, and help beside anything else (`cli/places.go`). Refusing `--url HOST` too would have broken `cluster add` as scripts call it, and as two words it leaves too few arguments. `pay -h` alone is still help, so the manual has scripts use `--`. The export escapes control characters, and all numbers are decimal.

**Test.** `TestAStrangersTextIsNoFlagThatHarms`, `TestTheExportHasNoControlCharacters`, `TestANumberWithALeadingZeroIsDecimal`.
