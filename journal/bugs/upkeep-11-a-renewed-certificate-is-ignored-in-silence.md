# upkeep-11: a renewed certificate is ignored in silence

Found by the model that tested the operator's tools. A new key with the mode 644 was not served, nothing was logged, and the next start failed.

**Cause.** The error of a reload was dropped, since the two files disagree for a moment in every renewal.

**Fix.** An error that lasts 3 s is logged once, and sets `spliced_certificate_unusable`, on which `SplicedCertificateUnusable` pages. The key is still refused, as it is at a start.

**Test.** `TestFilesThatStayUnusableAreLoggedOnce`.

**Cost.** The two files are read every 3 s.
