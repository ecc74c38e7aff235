package service

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/quayside/tidemark/internal/core/node"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/table"
)

// MostImported bounds the items of one IMPORT, which the core starts in one event.
const MostImported = 1000

// importPage makes one eventual write for each key of a page. Such a write is
// stamped above its token and does not wait for it, so the backup's cut serves
// as the token: whatever is added to a restored Redis stream then comes after its entries.
func (s *Service) importPage(ctx context.Context, request Message) (hlc.Vector, error) {
	if max(request.Vector.Latest(), request.Renewed) > hlc.Horizon {
		return hlc.Vector{}, errors.New("the backup's cut is a timestamp that no cluster can have issued")
	}
	items, _, _ := request.Data.Cut(MostImported) // importItems refuses a page that is malformed or longer
	if slices.ContainsFunc(items, func(item archive.Item) bool { return item.IsDeadline() != items[0].IsDeadline() }) {
		return hlc.Vector{}, errors.New("a page has both cells and deadlines, whose keys may not be whole yet; " +
			"restore with the same release of tidemark as the nodes")
	}
	var above command.Past
	above.Vector[s.region] = max(request.Vector.Latest(), request.Renewed)
	return s.importItems(ctx, request.Data, command.Request{Level: command.Eventual, Past: above},
		func(item archive.Item) (command.Command, error) { return importOf(item, request.Vector.Latest()) })
}

// importItems sends a copy of a request for each item of a page, or one for several items of a key.
func (s *Service) importItems(ctx context.Context, page archive.Page, model command.Request,
	commandOf func(archive.Item) (command.Command, error)) (hlc.Vector, error) {
	items, err := page.Items()
	if err != nil || len(items) > MostImported {
		return hlc.Vector{}, fmt.Errorf("the page is malformed, or has more than %d items", MostImported)
	}
	var writes []*command.Request
	for _, item := range items {
		if len(item.Key) > command.MaxKeyBytes {
			return hlc.Vector{}, fmt.Errorf("the page has a key of %d bytes", len(item.Key))
		}
		if string(item.Key) == ClaimKey {
			continue // a hash or a Redis stream by that name would hide the claim, which could then never be deleted
		}
		imported, err := commandOf(item)
		if err != nil {
			return hlc.Vector{}, err
		}
		if last := len(writes) - 1; last >= 0 && continues(&writes[last].Command, &imported) {
			writes[last].Arguments = append(writes[last].Arguments, imported.Arguments...)
			continue
		}
		write := model
		write.Command = imported
		write.Timeout = StepTimeout
		writes = append(writes, &write)
	}
	answers := make(chan command.Response, len(writes))
	byLane := map[*node.Node][]*command.Request{}
	for _, write := range writes {
		lane := s.core.LaneFor(write.Key)
		byLane[lane] = append(byLane[lane], write)
	}
	for lane, own := range byLane {
		ran := s.inLane(lane, func() {
			for _, write := range own {
				lane.Serve(write, func(response command.Response) { answers <- response })
			}
		})
		if !ran {
			return hlc.Vector{}, errStopping
		}
	}
	return collect(ctx, answers, len(writes))
}

// importOf returns the command that restores an item, unless that would undo a write made after a time.
func importOf(item archive.Item, after hlc.Timestamp) (command.Command, error) {
	imported := command.Command{Operation: command.Import, Key: item.Key, Number: int64(after)}
	if table.IsMember(string(item.Name)) {
		imported.Operation = command.ImportMembers
	}
	if !item.IsDeadline() {
		imported.Arguments = [][]byte{item.Name, item.Value}
		return imported, nil
	}
	if item.InParts() { // to which the restore has added the last stamp of each part
		imported.Operation, imported.Arguments = command.ImportParts, bytes.Fields(item.Value)
		if count := len(imported.Arguments); count == 0 || count%2 != 0 {
			return imported, fmt.Errorf("the key %.64q has malformed deadlines", item.Key)
		}
		return imported, nil
	}
	milliseconds, err := strconv.ParseUint(string(item.Value), 10, 64)
	if err != nil {
		return imported, fmt.Errorf("the key %.64q has a malformed deadline", item.Key)
	}
	imported.Operation = command.ImportDeadline
	imported.Lifetime.Kind = command.Absolute
	imported.Lifetime.Milliseconds = int64(min(milliseconds, command.MaxMilliseconds))
	return imported, nil
}

// continues reports whether two commands import cells of the same key.
func continues(first, next *command.Command) bool {
	return first.Operation == next.Operation && !next.Operation.ImportsDeadlines() && bytes.Equal(first.Key, next.Key)
}

// ClaimKey exists while a restore writes to the cluster. Two that each found the cluster empty would otherwise mix their backups.
const ClaimKey = "tidemark:restore-in-progress"

// claim returns the session if it has the claim. The session is the write's id too, so that a late attempt does not claim again.
func (s *Service) claim(ctx context.Context, session uint64) (holder uint64, _ error) {
	made := make(chan bool, 1)
	write := onClaim(command.SetIfAbsent, session)
	write.Once = write.Arguments[0]
	if _, err := s.serve(ctx, write, func(reply []byte) { made <- bytes.HasPrefix(reply, []byte("+OK")) }); err != nil || !<-made {
		return 0, err
	}
	return session, nil
}

func (s *Service) unclaim(ctx context.Context, session uint64) (hlc.Vector, error) {
	return s.serve(ctx, onClaim(command.DeleteIfEqual, session), func([]byte) {})
}

func onClaim(operation command.Operation, session uint64) *command.Request {
	write := command.Command{Operation: operation, Key: []byte(ClaimKey), Arguments: [][]byte{fmt.Appendf(nil, "restore-%x", session)}}
	return &command.Request{Command: write, Level: command.Strong, Timeout: StepTimeout}
}

// serve runs one request. Its reply is valid only while it is examined, in the core.
func (s *Service) serve(ctx context.Context, request *command.Request, examine func(reply []byte)) (hlc.Vector, error) {
	answers := make(chan command.Response, 1)
	lane := s.core.LaneFor(request.Key)
	if !s.inLane(lane, func() {
		lane.Serve(request, func(response command.Response) {
			examine(response.Reply)
			answers <- response
		})
	}) {
		return hlc.Vector{}, errStopping
	}
	return collect(ctx, answers, 1)
}
