package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimal is a flag's integer in base 10. Left to itself, pflag reads 0250 as octal.
type decimal struct{ pflag.Value }

var digits = regexp.MustCompile(`^([-+]?)0*(\d+)$`)

func (d decimal) Set(text string) error {
	parts := digits.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("is not a whole number")
	}
	return d.Value.Set(parts[1] + parts[2])
}

// readDecimals makes every integer flag of a command and its children one.
func readDecimals(c *cobra.Command) {
	c.Flags().VisitAll(func(f *pflag.Flag) {
		if kind := strings.TrimRight(f.Value.Type(), "0123456789"); kind == "int" || kind == "uint" {
			f.Value = decimal{f.Value}
		}
	})
	for _, child := range c.Commands() {
		readDecimals(child)
	}
}
