package curve

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
)

const (
	// backendVariable names the environment variable that overrides the choice of back end.
	backendVariable = "SPLICED_CURVE"
	libsecpName     = "libsecp256k1"
)

var engine backend

// Backend names the implementation in use.
func Backend() string { return engine.name() }

func init() {
	startLibsecp()
	chosen, err := choose(os.Getenv(backendVariable), vectorBackends())
	if err != nil {
		fmt.Fprintln(os.Stderr, "spliced:", err)
		os.Exit(2)
	}
	engine = chosen
}

// A candidate is a back end that not every processor can run.
type candidate struct {
	backend
	supported bool
}

// choose takes the first candidate that can be used, or else libsecp256k1. That one cannot be used is
// an error only if it was asked for.
func choose(want string, candidates []candidate) (backend, error) {
	names := []string{libsecpName}
	for _, c := range candidates {
		names = append(names, c.name())
		asked := want == c.name()
		if asked && !c.supported {
			return nil, fmt.Errorf("%s is %s, which this processor lacks", backendVariable, want)
		}
		if !c.supported || !asked && want != "" {
			continue
		}
		err := selfTest(c.backend)
		if err == nil {
			return c.backend, nil
		}
		if asked {
			return nil, fmt.Errorf("%s is %s, which failed its self-test: %w", backendVariable, want, err)
		}
		slog.Error("a curve back end failed its self-test; using a slower one", "backend", c.name(), "error", err)
	}
	if want != "" && want != libsecpName {
		return nil, fmt.Errorf("%s is %q, but must be %s or empty", backendVariable, want, strings.Join(names, ", "))
	}
	return libsecp{}, nil
}
