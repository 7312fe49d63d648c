package audit

import (
	"time"

	"harborlane.example/spliced/internal/lab/workload"
)

const binsPerRow = 1 << 10

// histogram counts times by the microsecond, rounded up, so its size does not grow with their number.
type histogram struct {
	count int
	// coarse makes it count by the millisecond.
	coarse bool
	// rows are made as they are needed. An infinite time is in none.
	rows []*[binsPerRow]uint32
}

func (h *histogram) unit() time.Duration {
	if h.coarse {
		return time.Millisecond
	}
	return time.Microsecond
}

func (h *histogram) add(t time.Duration) {
	h.count++
	if t >= workload.Forever {
		return
	}
	bin := int((max(0, t) + h.unit() - 1) / h.unit())
	row := bin / binsPerRow
	if row >= len(h.rows) {
		h.rows = append(h.rows, make([]*[binsPerRow]uint32, row+1-len(h.rows))...)
	}
	if h.rows[row] == nil {
		h.rows[row] = new([binsPerRow]uint32)
	}
	h.rows[row][bin%binsPerRow]++
}

// percentile is nearest-rank, and zero if nothing was counted.
func (h *histogram) percentile(percent int) Millis {
	rank := (h.count*percent + 99) / 100
	if rank == 0 {
		return 0
	}
	for i, row := range h.rows {
		for j := 0; row != nil && j < binsPerRow; j++ {
			rank -= int(row[j])
			if rank <= 0 {
				return Millis(time.Duration(i*binsPerRow+j) * h.unit())
			}
		}
	}
	return Millis(workload.Forever)
}
