package migrate

import (
	"math"

	"harborlane.example/spliced/internal/contract/group"
)

// BeforeInBatchesOf is Before with another budget for each record.
var BeforeInBatchesOf = before

// RewriteAs runs the step of a later format that passes up the rows of one kind in table "c", and the messages of some numbers.
func RewriteAs(s group.Store, up func([]byte) ([]byte, error), kind byte, messages ...uint16) error {
	f := laterFormat{changes: []change{{up: up, rows: []rowType{{"c", kind}}}}}
	for _, number := range messages {
		f.changes = append(f.changes, change{up: up, message: number})
	}
	step := f.step()
	rows, _ := step.read(s, nil, new(math.MaxInt))
	for _, r := range rows {
		if err := step.rewrite(s, r.key, r.value); err != nil {
			return err
		}
	}
	return nil
}
