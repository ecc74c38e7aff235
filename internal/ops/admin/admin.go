// Package admin owns the operator's side of the TIDEMARK command: asking nodes
// how they are, explaining their answers, striking a dead machine, vouching for disks,
// restarting machines in turn, and adding and removing machines.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/security/login"
)

// callTimeout is longer than a request's default timeout, so that a node's own
// error arrives first.
const callTimeout = 3 * time.Second

// Member is a node as an operator knows it. TIDEMARK NODES lists them all.
type Member struct {
	Name    string `json:"name"`
	Region  string `json:"region"`
	Address string `json:"addr"`
}

// MembersOf lists the nodes of a map, but for those removed.
func MembersOf(layout *topology.Map) (members []Member) {
	for id, node := range layout.Nodes {
		if node.State != topology.Removed {
			members = append(members, memberOf(layout, topology.NodeID(id)))
		}
	}
	return members
}

func memberOf(layout *topology.Map, id topology.NodeID) Member {
	node := layout.Nodes[id]
	return Member{node.Name, layout.Regions[node.Region], node.ClientAddress}
}

// Answer is what came of asking a member for its report: the report or an error.
type Answer struct {
	Member
	Report *Report `json:"status,omitempty"`
	Error  string  `json:"error,omitempty"`
	// Running means that the error is the member's own refusal, or is about its certificate.
	Running bool `json:"running,omitempty"`

	distrusted bool
}

// TurnedAway reports whether the member is running, but would not let the operator in.
func (a *Answer) TurnedAway() bool { return turnsAway(a.Error) }

// turnsAway reports whether an error's text refuses the operator's login or rights, which no repeat can mend.
func turnsAway(text string) bool {
	class, _, _ := strings.Cut(text, " ")
	return slices.Contains([]command.Class{command.NoAuth, command.WrongPassword, command.NoPermission}, command.Class(class))
}

// TurnedAway reports whether the first refusal in an error is of that kind.
func TurnedAway(err error) bool {
	refusal, _ := errors.AsType[Refusal](err)
	atLogin, _ := errors.AsType[login.Refusal](err)
	return turnsAway(string(refusal)) || turnsAway(string(atLogin))
}

// takesPart reports whether the member is running and talks to its peers, as far as it can tell.
func (a *Answer) takesPart() bool { return a.Report != nil && !a.Report.Withdrawn }

// Call sends one command on a connection of its own, with the context's login. An error reply is an error.
func Call(ctx context.Context, address string, words ...string) (resp.Value, error) {
	return CallWithin(ctx, callTimeout, address, words...)
}

// CallWithin is Call for a command that may take longer.
func CallWithin(ctx context.Context, timeout time.Duration, address string, words ...string) (resp.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := login.From(ctx).Dial(ctx, address)
	if err != nil {
		return resp.Value{}, err
	}
	defer connection.Close()
	return Exchange(ctx, connection, words...)
}

// Exchange sends one command and reads its reply. The connection can be used again only if that succeeded before ctx ended.
func Exchange(ctx context.Context, connection net.Conn, words ...string) (resp.Value, error) {
	defer context.AfterFunc(ctx, func() { connection.SetDeadline(time.Now()) })()
	if _, err := connection.Write(resp.AppendCommand(nil, words...)); err != nil {
		return resp.Value{}, err
	}
	reply, err := resp.NewReader(connection).Read()
	if err == nil && reply.Kind == resp.Error {
		err = Refusal(reply.Bytes)
	} else if (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) && login.From(ctx).TLS == nil {
		err = fmt.Errorf("%w; if the cluster uses TLS, give --ca", err)
	}
	return reply, err
}

func ask(ctx context.Context, address, question string, answer any) error {
	reply, err := Call(ctx, address, "TIDEMARK", question)
	if err != nil {
		return err
	}
	return json.Unmarshal(reply.Bytes, answer)
}

// Members asks one node for the list of all.
func Members(ctx context.Context, address string) (members []Member, err error) {
	err = ask(ctx, address, "NODES", &members)
	return members, err
}

// Survey asks all members for their reports at once, and returns their answers in order.
func Survey(ctx context.Context, members []Member) []Answer {
	answers := make([]Answer, len(members))
	var asking sync.WaitGroup
	for index, member := range members {
		asking.Go(func() {
			var report Report
			if err := ask(ctx, member.Address, "STATUS", &report); err != nil {
				answers[index] = failedAnswer(member, err)
			} else if report.Name != member.Name {
				answers[index] = Answer{Member: member, Error: "the node at this address is " + report.Name}
			} else {
				answers[index] = Answer{Member: member, Report: &report}
			}
		})
	}
	asking.Wait()
	return answers
}
