package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/peers"
	"github.com/quayside/tidemark/internal/core/raftlog"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

type messageKind uint8

const (
	raftMessage messageKind = iota + 1
	_                       // a proposal with no serial number, until version.Third
	probeMessage
	answerMessage
	joinMessage
	fetchMessage
	welcomeMessage
	prepareMessage
	promiseMessage
	pageRequestMessage
	pageMessage
	endRequestMessage
	endMessage
	sightingMessage
	registrationMessage
	earlierRequestMessage
	earlierMessage
	censusMessage
	copyMessage
	leftoverFetchMessage
	leftoverEntriesMessage
	proposalMessage
	// Only the release of version.Fifth sends these, for its in-sync sets.
	receiptMessage
	petitionMessage
	rulingMessage
	// These are sent only from version.Sixth on.
	loansMessage
	pressMessage
)

func (h *Host) sendAt(address peers.Address, to topology.NodeID, kind messageKind, encode func(*wire.Writer)) {
	h.Peers.Send(to, address, kind.before(encode))
}

func (m *membership) sendBulk(to topology.NodeID, kind messageKind, encode func(*wire.Writer)) peers.Shipment {
	return m.Peers.SendBulk(to, m.config.Address, kind.before(encode))
}

func (kind messageKind) before(encode func(*wire.Writer)) func(*wire.Writer) {
	return func(w *wire.Writer) {
		if w.Byte(byte(kind)); encode != nil {
			encode(w)
		}
	}
}

// handle acts on a message only if all of it can be read.
func handle[M any](r *wire.Reader, from topology.NodeID, decode func(*wire.Reader) M, act func(topology.NodeID, M)) error {
	message := decode(r)
	if r.Err() == nil {
		act(from, message)
	}
	return r.Err()
}

// envelope is a Raft message, and how far its sender has come.
type envelope struct {
	message *raftpb.Message
	// reached is a leader's commit index, which Raft tells only as far as the
	// follower holds entries. From any other member it is the index applied.
	reached uint64
}

func (e envelope) encode(w *wire.Writer) {
	m := e.message
	w.Uint(e.reached)
	w.Byte(byte(m.GetType()))
	for _, large := range [...]uint64{m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm()} {
		w.Fixed(large)
	}
	for _, small := range [...]uint64{m.GetIndex(), m.GetCommit(), m.GetRejectHint()} {
		w.Uint(small)
	}
	w.Bool(m.GetReject())
	w.Blob(m.Context)
	encodeEntries(w, m.Entries)
}

func decodeEnvelope(r *wire.Reader) envelope {
	reached := r.Uint()
	// One allocation holds the message and the fields that it points to.
	d := &struct {
		message                                      raftpb.Message
		kind                                         raftpb.MessageType
		to, from, term, logTerm, index, commit, hint uint64
		reject                                       bool
	}{
		kind: raftpb.MessageType(r.Byte()), to: r.Fixed(), from: r.Fixed(), term: r.Fixed(), logTerm: r.Fixed(),
		index: r.Uint(), commit: r.Uint(), hint: r.Uint(), reject: r.Bool(),
	}
	m := &d.message
	m.Type, m.To, m.From, m.Term, m.LogTerm = &d.kind, &d.to, &d.from, &d.term, &d.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &d.index, &d.commit, &d.hint, &d.reject
	m.Context, m.Entries = r.Blob(), decodeEntries(r, d.index)
	if raft.IsLocalMsg(d.kind) || raft.IsLocalMsgTarget(d.from) || d.kind == raftpb.MsgProp {
		r.Fail()
	}
	return envelope{m, reached}
}

func encodeEntries(w *wire.Writer, entries []*raftpb.Entry) {
	w.Count(len(entries))
	for _, entry := range entries {
		raftlog.EncodeEntry(w, entry)
	}
}

func decodeEntries(r *wire.Reader, after uint64) (entries []*raftpb.Entry) {
	for count := r.Count(); count > 0 && r.More(); count-- {
		after++
		entries = append(entries, raftlog.DecodeEntry(r, after))
	}
	return entries
}

// proposal is commands, packed as in an entry, for the leader of one term.
type proposal struct {
	term, id uint64 // id is the sender's Raft ID
	commands []byte
	// These are as in serials.
	serial, oldest uint64
}

// eachCommand visits each command, with and without its packing, and reports whether all could be read.
func eachCommand(commands []byte, visit func(packed, command []byte)) bool {
	r := wire.NewReader(commands)
	for r.More() {
		start := len(commands) - r.Remaining()
		if _, _, command := r.Fixed(), r.Uint(), r.Blob(); r.Err() == nil {
			visit(commands[start:len(commands)-r.Remaining()], command)
		}
	}
	return r.Err() == nil
}

func decodeProposal(r *wire.Reader) proposal {
	p := proposal{serial: r.Uint(), oldest: r.Uint(), term: r.Fixed(), id: r.Fixed(), commands: r.Rest()}
	if !eachCommand(p.commands, func(_, _ []byte) {}) {
		r.Fail()
	}
	return p
}

// endRequest asks, for one round of reads, where a member's log ends.
type endRequest struct{ round uint64 }

func (q endRequest) encode(w *wire.Writer) { w.Fixed(q.round) }

func decodeEndRequest(r *wire.Reader) endRequest { return endRequest{r.Fixed()} }

// logEnd answers an endRequest.
type logEnd struct {
	round, id uint64
	last      raftlog.Point
}

func (e logEnd) encode(w *wire.Writer) {
	w.Fixed(e.round)
	w.Fixed(e.id)
	e.last.Encode(w)
}

func decodeLogEnd(r *wire.Reader) logEnd { return logEnd{r.Fixed(), r.Fixed(), raftlog.DecodePoint(r)} }

func (s sighting) encode(w *wire.Writer) {
	w.Fixed(s.term)
	for _, seen := range s.matches {
		w.Fixed(seen.id)
		w.Uint(seen.index)
	}
}

func decodeSighting(r *wire.Reader) sighting {
	s := sighting{term: r.Fixed()}
	for r.More() {
		s.matches = append(s.matches, match{r.Fixed(), r.Uint()})
	}
	return s
}

// join asks the leader to replace a machine's voter.
type join struct {
	old, new, life uint64
	host           recovery.HostID
}

func (j join) encode(w *wire.Writer) {
	w.Fixed(j.old)
	w.Fixed(j.new)
	w.Fixed(j.life)
	w.Fixed(uint64(j.host))
}

func decodeJoin(r *wire.Reader) join {
	return join{r.Fixed(), r.Fixed(), r.Fixed(), recovery.HostID(r.Fixed())}
}

// fetch asks for the entries that a newcomer lacks.
type fetch struct {
	id   uint64
	held [3]raftlog.Point // where the two logs may meet
}

func (f fetch) encode(w *wire.Writer) {
	w.Fixed(f.id)
	for _, point := range f.held {
		point.Encode(w)
	}
}

func decodeFetch(r *wire.Reader) fetch {
	return fetch{r.Fixed(), [...]raftlog.Point{raftlog.DecodePoint(r), raftlog.DecodePoint(r), raftlog.DecodePoint(r)}}
}

// welcome answers a fetch with entries from base towards target, where id is a voter.
type welcome struct {
	id, term     uint64
	base, target raftlog.Point
	entries      []*raftpb.Entry
}

func (m welcome) encode(w *wire.Writer) {
	w.Fixed(m.id)
	w.Fixed(m.term)
	m.base.Encode(w)
	m.target.Encode(w)
	encodeEntries(w, m.entries)
}

func decodeWelcome(r *wire.Reader) welcome {
	m := welcome{id: r.Fixed(), term: r.Fixed(), base: raftlog.DecodePoint(r), target: raftlog.DecodePoint(r)}
	m.entries = decodeEntries(r, m.base.Index)
	return m
}

// prepare asks a member to promise a recovery's term, if its ID and its log are as it answered.
type prepare struct {
	term, id, appends uint64
	fills             bool     // it would leave no slot vacant
	behind            bool     // it takes the receiver's disk to be behind, whatever the memento says
	hung              bool     // it has a majority that can write without the receiver
	lives             []uint64 // of all who take part
}

func (p prepare) encode(w *wire.Writer) {
	w.Fixed(p.term)
	w.Fixed(p.id)
	w.Uint(p.appends)
	w.Bool(p.fills)
	w.Bool(p.behind)
	w.Bool(p.hung)
	recovery.EncodeIDs(w, p.lives)
}

func decodePrepare(r *wire.Reader) prepare {
	return prepare{r.Fixed(), r.Fixed(), r.Uint(), r.Bool(), r.Bool(), r.Bool(), recovery.DecodeIDs(r)}
}

// registration asks a member to enter an unclean recovery in the register. Its answers to probes show the outcome.
type registration struct {
	after uint64
	next  recovery.Register
}

func (q registration) encode(w *wire.Writer) {
	w.Fixed(q.after)
	q.next.Encode(w)
}

func decodeRegistration(r *wire.Reader) registration {
	return registration{r.Fixed(), recovery.DecodeRegister(r)}
}

// promise answers a prepare with the member's new ID, or with zero to refuse.
type promise struct {
	term, id uint64
	// quiet is how long it is since the member heard any that the recovery leaves out.
	quiet time.Duration
}

func (p promise) encode(w *wire.Writer) {
	w.Fixed(p.term)
	w.Fixed(p.id)
	w.Int(int64(p.quiet))
}

func decodePromise(r *wire.Reader) promise {
	return promise{r.Fixed(), r.Fixed(), time.Duration(r.Int())}
}
