package curve

import "testing"

func TestOperationsMatchLibsecpWithTheWiderTable(t *testing.T) {
	eachVector(t, func(t *testing.T, fast backend) {
		fast.(vector).target.Widen()
		compareRandomOperations(t, fast)
	})
}
