package curve

import (
	"fmt"
	"log/slog"
	"os"
)

const (
	// backendVariable names the environment variable that overrides the choice of back end.
	backendVariable = "SPLICED_CURVE"
	libsecpName     = "libsecp256k1"
	vectorName      = "avx512-ifma"
)

var engine backend

// Backend names the implementation in use.
func Backend() string { return engine.name() }

func init() {
	startLibsecp()
	fast, supported := vectorBackend()
	chosen, err := choose(os.Getenv(backendVariable), fast, supported)
	if err != nil {
		fmt.Fprintln(os.Stderr, "spliced:", err)
		os.Exit(2)
	}
	engine = chosen
}

// choose prefers the fast back end. If that cannot be used, it is an error only to have asked for it.
func choose(want string, fast backend, supported bool) (backend, error) {
	switch {
	case want == libsecpName, want == "" && !supported:
		return libsecp{}, nil
	case want != "" && want != vectorName:
		return nil, fmt.Errorf("%s is %q, but must be %s, %s or empty", backendVariable, want, libsecpName, vectorName)
	case !supported:
		return nil, fmt.Errorf("%s is %s, which this processor lacks", backendVariable, want)
	}
	err := selfTest(fast)
	switch {
	case err == nil:
		return fast, nil
	case want == vectorName:
		return nil, fmt.Errorf("%s is %s, which failed its self-test: %w", backendVariable, want, err)
	}
	slog.Error("the vector curve back end failed its self-test; using libsecp256k1", "error", err)
	return libsecp{}, nil
}
