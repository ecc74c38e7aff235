package monitor

import (
	"log/slog"
	"net/http"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/security/access"
	"github.com/quayside/tidemark/internal/security/certificate"
	"github.com/quayside/tidemark/internal/security/login"
)

// Gate asks callers for the same user and password as AUTH does, by HTTP's
// basic scheme. Where there are no users it lets everyone through.
type Gate struct {
	Guard   *access.Guard
	Keyring *certificate.Keyring // nil without TLS
	// Logger, unless nil, is told of wrong passwords.
	Logger *slog.Logger
}

// Users lets any user through.
func (g Gate) Users(next http.Handler) http.Handler {
	return g.admit(func(*access.User) (http.Handler, *command.Error) { return next, nil })
}

// Admins lets only admins through. What next asks of nodes, it asks with the caller's own login.
func (g Gate) Admins(next http.Handler) http.Handler {
	return g.admit(func(user *access.User) (http.Handler, *command.Error) { return next, user.CheckAdmin() })
}

// Monitors sends admins to one handler, and users who may only monitor to another.
// The two must share no answers from nodes, since an admin's name keys.
func (g Gate) Monitors(forAdmins, forOthers http.Handler) http.Handler {
	return g.admit(func(user *access.User) (http.Handler, *command.Error) {
		if user.Admin {
			return forAdmins, nil
		}
		return forOthers, user.CheckMonitor()
	})
}

func (g Gate) admit(choose func(*access.User) (http.Handler, *command.Error)) http.Handler {
	var failures access.Failures
	return http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		var entry login.Login
		policy := g.Guard.Policy()
		if policy.Users != nil {
			entry.User, entry.Password, _ = request.BasicAuth()
		}
		if g.Keyring != nil {
			entry.TLS = g.Keyring.AsClient()
		}
		user := policy.Login(entry.User, entry.Password)
		if user == nil {
			// A browser asks once with no password, to learn that it needs one.
			if _, _, tried := request.BasicAuth(); tried && g.Logger != nil {
				failures.Note(g.Logger, request.RemoteAddr)
			}
			reply.Header().Set("WWW-Authenticate", `Basic realm="Tidemark"`)
			http.Error(reply, "give the name and password of a Tidemark user", http.StatusUnauthorized)
			return
		}
		next, refusal := choose(user)
		if refusal != nil {
			http.Error(reply, refusal.Message, http.StatusForbidden)
			return
		}
		noteLogin(request)
		next.ServeHTTP(reply, request.WithContext(login.With(request.Context(), entry)))
	})
}
