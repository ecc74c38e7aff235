package shop

import (
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
)

const (
	// loginLifetime is so short that many shoppers come back to find theirs gone.
	loginLifetime = 3 * time.Second
	// Clocks decide when a key goes, and an overload can delay that. Beyond these it counts as wrong.
	mostEarly, mostLate = time.Second, 10 * time.Second
	// missingTTL is PTTL's reply for a key that is gone.
	missingTTL = -2
)

// renewLogin reads a key that expires, sets it again, and asks how long it has.
func (p *page) renewLogin() {
	p.key = append(p.key[:0], p.belongings().loginKey...)
	p.sent = p.loop.Now()
	p.send(request{level: command.Causal, row: report.ExpiringRead, then: (*page).sawLogin}, "GET")
}

func (p *page) sawLogin(value resp.Value) {
	own := p.belongings()
	version, intact := unstamp(p.key, nil, value.Bytes)
	switch {
	case value.Kind == resp.Nil:
		p.checkLoginMayBeGone()
		own.login = absent
	case !intact || version != own.login:
		p.wrong(checkExpiry, "got %.60v, and not version %d (0 is absent)", value, own.login)
	case p.sent.Sub(own.loginAnswered) > loginLifetime+mostLate:
		p.wrong(checkExpiry, "it is still there after %v", p.sent.Sub(own.loginAnswered))
	}
	p.written = p.nextVersion()
	p.sent = p.loop.Now()
	p.send(request{
		level: command.Causal, write: true, row: report.ExpiringWrite,
		then: (*page).renewedLogin, otherwise: (*page).abandonBelongings,
	}, "SET", p.stamped(nil, p.written, p.shop.options.Hold), milliseconds, decimal(loginLifetime.Milliseconds()))
}

func (p *page) renewedLogin(resp.Value) {
	own := p.belongings()
	own.login = p.written
	own.loginSent = p.sent
	own.loginAnswered = p.loop.Now()
	p.send(request{level: command.Causal, row: report.ExpiringRead, then: (*page).sawLoginTTL}, "PTTL")
}

func (p *page) sawLoginTTL(value resp.Value) {
	if value.Integer == missingTTL {
		p.checkLoginMayBeGone()
	} else if value.Integer < 0 || value.Integer > (loginLifetime+mostEarly).Milliseconds() {
		p.wrong(checkExpiry, "PTTL gave %d for a lifetime of %v", value.Integer, loginLifetime)
	}
	p.nextErrand()
}

func (p *page) checkLoginMayBeGone() {
	own := p.belongings()
	if age := p.loop.Now().Sub(own.loginSent); own.login != absent && age < loginLifetime-mostEarly {
		p.wrong(checkExpiry, "it is gone after %v of %v", age, loginLifetime)
	}
}
