package destination

import (
	"fmt"
	"strings"
)

// Quote returns the start of another party's reason, safe to show. It shortens long words first, since Core Lightning
// puts the whole encoded request before its reason.
func Quote(reason string) string {
	const mostInWord, mostInAll = 60, 200
	words := strings.Fields(reason)
	for i, word := range words {
		if letters := []rune(word); len(letters) > mostInWord {
			words[i] = string(letters[:mostInWord-3]) + "..."
		}
	}
	return fmt.Sprintf("%.*q", mostInAll, strings.Join(words, " "))
}
