package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/api"
)

// parseTime takes a date for its first moment in UTC, which is how times are printed.
func parseTime(text string) (*timestamppb.Timestamp, error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, strings.TrimSpace(text)); err == nil {
			return timestamppb.New(t), nil
		}
	}
	return nil, errors.New("must be like 2027-01-31 or 2027-01-31T09:00:00Z")
}

func addSpanFlags(c *cobra.Command, from, until **timestamppb.Timestamp) {
	into := func(t **timestamppb.Timestamp) func(string) error {
		return func(text string) (err error) {
			*t, err = parseTime(text)
			return err
		}
	}
	c.Flags().Func("from", "only from this `date` or time on, in UTC", into(from))
	c.Flags().Func("until", "only before this `date` or time", into(until))
}

func addStatusFlag[E interface {
	~int32
	protoreflect.Enum
}](c *cobra.Command, status *E) {
	var names []string
	for n := 1; n < (*status).Descriptor().Values().Len(); n++ {
		names = append(names, api.StatusName(E(n)))
	}
	c.Flags().Func("status", "only those with this `status`: "+strings.Join(names, ", "), func(text string) error {
		for i, name := range names {
			if strings.EqualFold(name, text) {
				*status = E(i + 1)
				return nil
			}
		}
		return fmt.Errorf("must be one of %s", strings.Join(names, ", "))
	})
}
