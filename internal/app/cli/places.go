package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/contract/op"
)

// checkPlaces refuses the flags that would do harm if a script passed one on as a stranger's text, in place of an
// argument: --url would send the token away, and help would pass for success.
func checkPlaces(root *cobra.Command, line []string) error {
	c, _, err := root.Find(line)
	if err != nil || !strings.Contains(c.Use, " ") {
		return nil //nolint:nilerr // Cobra reports it.
	}
	words := line[slices.Index(line, c.Name())+1:]
	for i := 0; i < len(words) && words[i] != "--"; i++ {
		name, _, attached := strings.Cut(words[i], "=")
		switch {
		case name == "--url" && attached: // As two words it would leave the command too few arguments.
			return op.BadField("--url", "must come before a command that takes arguments, or be written without the =")
		case len(words) > 1 && asksHelp(c, name):
			return op.Errorf(op.Invalid, "help was asked for beside other arguments; try `%s --help` alone", c.CommandPath())
		case !attached && takesValue(c, name):
			i++
		}
	}
	return nil
}

// asksHelp allows for -h among other short flags that take no value.
func asksHelp(c *cobra.Command, word string) bool {
	shorts, isFlag := strings.CutPrefix(word, "-")
	before, _, hasH := strings.Cut(shorts, "h")
	return word == "--help" || isFlag && hasH && !strings.HasPrefix(shorts, "-") &&
		!strings.ContainsFunc(before, func(short rune) bool { return takesValue(c, "-"+string(short)) })
}

func takesValue(c *cobra.Command, word string) bool {
	c.InheritedFlags() // It adds them to Flags.
	flag := c.Flags().Lookup(strings.TrimPrefix(word, "--"))
	if len(word) == 2 {
		flag = c.Flags().ShorthandLookup(word[1:])
	}
	return strings.HasPrefix(word, "-") && flag != nil && flag.NoOptDefVal == ""
}
