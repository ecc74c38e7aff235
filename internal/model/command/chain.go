package command

import "github.com/quayside/tidemark/internal/model/wire"

// A chain is bare weaker writes that follow one another on a connection and belong to one shard. They share a commit.
// The first is an ordinary Request, and the others, its links, are in its Chain.
//
// Nobody can tell a chain from the same writes sent one at a time:
//
//   - It is one command of the shard's regional log. So no lost frame or change of leader can part or reorder it, and
//     whoever has applied a link has applied those before it.
//   - Each link is evaluated with the token that the reply before it would have given. So it is stamped above the
//     earlier ones and depends on them, and on all that they saw, in every region.
//   - The log stops at the first link that it cannot take, and the response says how far it came. The others have done
//     nothing and never will, so the connection sends them again, in order.
//   - The connection starts nothing more until it has that response. If the outcome is in doubt, it is so for all.
//
// A chain ends where the shard changes. Two logs commit or lose their entries apart, so a crash could otherwise keep a
// later write and lose an earlier one. See journal/pipelined-writes.md.

// The bounds on a chain's links, which keep its command well within one entry's time.
const (
	MaxLinks     = 255
	MaxLinkBytes = 128 << 10
)

// Chainable reports whether a request may be part of a chain.
func (q *Request) Chainable() bool {
	return q.Bare && q.Level != Strong && q.Operation.Writes() && !q.Several && len(q.Once) == 0
}

// Leads reports whether next, which is of the same shard and user, may be a link of q's chain.
func (q *Request) Leads(next *Request) bool {
	return q.Chainable() && next.Chainable() && next.Level == q.Level
}

// Link returns the request that one of the chain's commands would be by itself.
func (q *Request) Link(index int) Request {
	link := *q
	link.Command = q.Chain[index]
	link.Chain = nil
	return link
}

// ChainSize returns about how many bytes EncodeChain writes.
func (q *Request) ChainSize() (size int) {
	for index := range q.Chain {
		size += q.Chain[index].Size()
	}
	return size
}

// EncodeChain writes the links, which Encode leaves out.
func (q *Request) EncodeChain(w *wire.Writer) {
	for index := range q.Chain {
		q.Chain[index].Encode(w)
	}
}

// DecodeChain reads links up to the end of the input.
func (q *Request) DecodeChain(r *wire.Reader) {
	for r.More() && r.Err() == nil {
		var next Command
		next.Decode(r)
		q.Chain = append(q.Chain, next)
		link := q.Link(len(q.Chain) - 1)
		if len(q.Chain) > MaxLinks || !q.Leads(&link) {
			r.Fail()
		}
	}
}

// EncodeChain writes the links' responses, which Encode leaves out.
func (p *Response) EncodeChain(w *wire.Writer) {
	for index := range p.Chain {
		p.Chain[index].Encode(w)
	}
}

// DecodeChain reads links' responses up to the end of the input.
func (p *Response) DecodeChain(r *wire.Reader) {
	for r.More() && r.Err() == nil {
		var next Response
		next.Decode(r)
		p.Chain = append(p.Chain, next)
		if len(p.Chain) > MaxLinks {
			r.Fail()
		}
	}
}

// DoubtsChain reports whether the links that have no response may have taken effect. Otherwise they have not.
func (p *Response) DoubtsChain() bool { return p.Error != nil && p.Error.Class == Unknown }
