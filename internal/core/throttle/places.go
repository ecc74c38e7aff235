package throttle

import "time"

const (
	// UsualTimeout is that of the requests for which a throttle's figures hold.
	UsualTimeout = 2 * time.Second
	// mostPatience is that of a minute, after which a node waits for nothing.
	mostPatience = 30
	// leastLine stands in for the limit in sizing the line, since a trial takes the limit far below what can be served.
	leastLine = 64
)

// Patience returns how many times as long as usual a request may wait.
func Patience(timeout time.Duration) float64 {
	return min(max(1, float64(timeout)/float64(UsualTimeout)), mostPatience)
}

// Claim is what a throttle knows of a request.
type Claim struct {
	User    string
	Timeout time.Duration
}

// Patient reports whether the request has time to wait for a place, and still as long as usual to run.
func (c Claim) Patient() bool { return c.Timeout > UsualTimeout }

// places counts a throttle's requests.
type places struct {
	inProgress, patient int
	byUser              Tally
	// waiting is how many patient requests are not yet in progress, for want of a place.
	waiting int
}

// Tally is how much each user holds of something. Those who hold none are not in it.
type Tally map[string]int

// Add changes what a user holds.
func (t Tally) Add(user string, change int) {
	if held := t[user] + change; held != 0 {
		t[user] = held
	} else {
		delete(t, user)
	}
}

// Begin counts a request as in progress.
func (p *places) Begin(c Claim) { p.count(c, 1) }

// End counts it no more.
func (p *places) End(c Claim) { p.count(c, -1) }

func (p *places) count(c Claim, change int) {
	p.inProgress += change
	if c.Patient() {
		p.patient += change
	}
	p.byUser.Add(c.User, change)
}

// Refuses reports whether a request has no place now. Up to excused of those in progress are held back on purpose, and are no queue.
//
// A long timeout buys no larger share: patient requests have half of the places at most, and count for no more against the others.
// Nor can one user take every place, since half of them are divided among all the users who have any.
func (t *Throttle) Refuses(c Claim, excused int, now time.Duration) bool {
	if t.limit == 0 {
		return false
	}
	usual, patient := float64(t.inProgress-t.patient-excused), float64(t.patient)
	full := usual+min(patient, t.limit/2) >= t.limit || (c.Patient() && patient-float64(excused) >= t.limit/2)
	if full && float64(t.byUser[c.User]) >= t.ownShare() {
		t.refusedAt = now
		return true
	}
	if now-t.refusedAt > calm {
		t.open(now)
	}
	return false
}

// ownShare is how many places a user may have, whatever the others hold.
func (t *Throttle) ownShare() float64 {
	return max(t.limit/float64(2*max(len(t.byUser), 1)), 1)
}

// Wait reports whether a request that has no place may wait for one. If so, StopWaiting must follow.
// The line is as long as could be served in its spare time.
func (t *Throttle) Wait(c Claim) (waits bool) {
	if float64(t.waiting) >= max(t.limit, leastLine)*(Patience(c.Timeout)-1) {
		return false
	}
	t.waiting++
	return true
}

// Overtakes reports whether a request that has just come would pass others that wait.
func (t *Throttle) Overtakes(c Claim) bool { return t.limit != 0 && t.waiting > 0 && c.Patient() }

// StopWaiting takes a request out of the line.
func (t *Throttle) StopWaiting() { t.waiting-- }
