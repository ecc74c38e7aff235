package server

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// A write to a socket costs as much as a dozen reads, at both ends. So a pipeline's replies leave together where they can:
// whoever starts the held calls also sends what that has finished, and replies linger while a quick read is under way.

// lingerTime is the most that this adds to a reply's wait.
const lingerTime = time.Millisecond

// sendOrLinger ends a turn as the writer, in which held calls were started. The mutex is held.
func (p *pipeline) sendOrLinger(latest *call) {
	if !p.worthLingering(latest) {
		p.mutex.Unlock()
		defer p.mutex.Lock()
		p.write()
		return
	}
	p.writing = false
	p.changed.Broadcast()
	if p.lingering {
		return
	}
	p.lingering = true
	if p.lingerTimer == nil {
		p.lingerTimer = time.AfterFunc(lingerTime, p.endLinger)
	} else {
		p.lingerTimer.Reset(lingerTime)
	}
}

// worthLingering is given the call that was started last, which is the running one if the session is busy.
func (p *pipeline) worthLingering(latest *call) bool {
	if latest == nil || !p.session.busy || p.aborted || p.head.progress != finished || p.memory.held > maxPromptBytes {
		return false
	}
	request := &latest.request
	return request.Level != command.Strong && !request.Operation.Writes() && request.Block == 0
}

func (p *pipeline) endLinger() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lingering && !p.aborted {
		p.lingering = false
		p.startWriter()
	}
}

// stopLingering is for when replies are sent. The mutex is held.
func (p *pipeline) stopLingering() {
	if p.lingering {
		p.lingering = false
		p.lingerTimer.Stop()
	}
}
