package peers

import (
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/sys/gctuner"
)

// A process counts a rush from rushLead before the schedule's peak, until one to two times rushLag after it.
const rushLead, rushLag = 5 * time.Second, 10 * time.Second

// foreseeRushes keeps the process's collections out of the peak. One holds up thousands of peers for a second, which no real phones do.
func (p *process) foreseeRushes() {
	defer gctuner.SetRush(false)
	inPeak, lag, until := p.plan.Peak(), rushLag+rand.N(rushLag), time.Duration(0)
	for t := time.Duration(0); t < p.plan.Duration+lag && p.clock().Until(p.ctx, t); t += time.Second {
		if t < p.plan.Duration && (inPeak(t) || inPeak(t+rushLead)) {
			until = t + lag
		}
		gctuner.SetRush(t < until)
	}
}
