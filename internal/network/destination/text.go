package destination

import (
	"strings"
	"unicode"
)

// SafeText makes a payee's text fit to show on one line. Breaks become spaces, and other control and private-use characters
// become U+FFFD, as do bytes that are not UTF-8. Format characters, which could hide or reorder text, are dropped. The two
// joiners stay, since Persian, Indic scripts and emoji need them and they move nothing.
func SafeText(text string) string {
	const nonJoiner, joiner, dropped = '\u200C', '\u200D', -1
	return strings.Map(func(r rune) rune {
		switch {
		case r == nonJoiner, r == joiner:
			return r
		case unicode.Is(unicode.Cf, r):
			return dropped
		case unicode.IsSpace(r) && !unicode.Is(unicode.Zs, r):
			return ' '
		case unicode.In(r, unicode.Cc, unicode.Co):
			return unicode.ReplacementChar
		}
		return r
	}, text)
}
