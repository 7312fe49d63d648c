package migrate_test

import (
	"testing"

	"harborlane.example/spliced/internal/contract/group/grouptest"
)

// BenchmarkMigrate migrates one row with every field set, which is far larger than a usual one.
func BenchmarkMigrate(b *testing.B) {
	full := fullRows(b)
	for name, key := range map[string]string{"channel": "can.aliasb", "channel event": "Ee119", "payment event": "Ee173"} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(full[key])))
			for b.Loop() {
				migrated(b, grouptest.Store{key: full[key]})
			}
		})
	}
}
