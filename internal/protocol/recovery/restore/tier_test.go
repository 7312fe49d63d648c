package restore_test

import (
	"testing"

	"harborlane.example/spliced/internal/lab/tier"
)

func TestMain(m *testing.M) { tier.Main(m) }
