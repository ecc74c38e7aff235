package node

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A forwarded read with BLOCK is answered as promptly as any other, so the forwarder's patience need not allow for it.
// If nothing was new, the node that answered keeps a watch, which has the id of the forwarded request.
// These kinds of forwarding message serve the commands that take BLOCK.
const (
	// watchingMessage is a responseMessage, and says that a watch is kept.
	watchingMessage byte = iota + 8
	// wakeMessage says that it has fired. It is repeated until it gets an unwatchMessage, since frames can be lost.
	wakeMessage
	// unwatchMessage ends a watch. If it is lost, the watch ends with its BLOCK.
	unwatchMessage
)

const wakeAgainAfter = 250 * time.Millisecond

// remoteName is a watch's id, with the process at its other end.
type remoteName struct {
	peer     topology.NodeID
	boot, id uint64
}

// keptWatch is the watch of another node's read.
type keptWatch struct {
	sleeper
	name remoteName
}

// keepWatch returns nil if the request needs none, or there is no room for one.
func (n *Node) keepWatch(name remoteName, request *command.Request) *keptWatch {
	if request.Block <= 0 {
		return nil
	}
	w := &keptWatch{name: name}
	if !w.admit(n, request, w.review) {
		return nil
	}
	w.setWatch(request)
	return w
}

// answered returns the kind of message in which to send the read's response.
func (w *keptWatch) answered(response command.Response, usual byte) byte {
	if !response.Drained {
		w.leave()
		return usual
	}
	w.node.blocking.kept[w.name] = w
	w.sleep()
	if w.mayHaveChanged() {
		w.wake()
	}
	return watchingMessage
}

func (w *keptWatch) review() {
	if w.timeIsUp() || w.node.Peers.BootOf(w.name.peer) != w.name.boot {
		w.end()
		return
	}
	w.sleep()
	if !w.watching() {
		w.node.sendOfWatch(w.name.peer, w.shard, wakeMessage, w.name.id, w.name.boot)
		w.node.blocking.alarms.hasten(&w.alarm, w.node.Clock.Elapsed()+wakeAgainAfter)
	}
}

func (w *keptWatch) end() {
	delete(w.node.blocking.kept, w.name)
	w.leave()
}

func (b *blockedRead) awaitRemote(watcher topology.NodeID, id uint64) {
	n := b.node
	n.Watches.Clear(&b.watch)
	b.remote = remoteName{watcher, n.Peers.BootOf(watcher), id}
	n.blocking.awaited[id] = b
}

func (b *blockedRead) watchedRemotely() bool {
	others := b.node.Peers
	return b.remote.id != 0 && others.Alive(b.remote.peer) && others.BootOf(b.remote.peer) == b.remote.boot
}

func (b *blockedRead) forgetRemote() {
	if b.remote.id == 0 {
		return
	}
	n := b.node
	n.sendOfWatch(b.remote.peer, b.shard, unwatchMessage, b.remote.id, n.Peers.Boot())
	delete(n.blocking.awaited, b.remote.id)
	b.remote = remoteName{}
}

// sendOfWatch names, as every forwarding message does, the boot that chose the id.
func (n *Node) sendOfWatch(to topology.NodeID, shard topology.ShardID, kind byte, id, boot uint64) {
	n.sendForwarding(to, shard, kind, id, func(w *wire.Writer) { w.Fixed(boot) })
}

func (n *Node) receiveOfWatch(kind byte, name remoteName, shard topology.ShardID) {
	if kind == wakeMessage {
		n.receiveWake(name, shard)
	} else if w := n.blocking.kept[name]; w != nil {
		w.end()
	}
}

func (n *Node) receiveWake(name remoteName, shard topology.ShardID) {
	_, pending := n.forwarder.pending[name.id]
	if name.boot != n.Peers.Boot() || pending || n.forwarder.givenUp[name.id] != nil {
		return // if it has overtaken its response, it will come again
	}
	b := n.blocking.awaited[name.id]
	if b == nil {
		n.sendOfWatch(name.peer, shard, unwatchMessage, name.id, name.boot)
		return
	}
	b.forgetRemote()
	b.wake()
}
