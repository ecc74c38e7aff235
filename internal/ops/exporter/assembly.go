package exporter

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/storage/table"
)

var errUnreadable = errors.New("this program cannot read it; use the same release of tidemark as the nodes")

var errInParts = errors.New("the part of it that concurrent writes have left with a TTL; its line has only the part that has none")

// assembly collects one key's items. Concurrent writes may have given it elements of several types.
type assembly struct {
	key        string
	elements   [keytype.Count][]record.Element
	ids        []string
	deadline   int64
	unreadable bool
	// inParts means that its items leave out a part that expires.
	inParts bool
}

func (a *assembly) add(item archive.Item) {
	name := string(item.Name)
	of := keytype.Value
	if name != "" {
		of = table.CollectionOf(name)
	}
	var element record.Element
	switch {
	case item.InParts():
		a.inParts = true
		return
	case item.IsDeadline():
		a.deadline, _ = strconv.ParseInt(string(item.Value), 10, 64)
		a.unreadable = a.unreadable || a.deadline <= 0
		return
	case of == keytype.Value:
		element = record.Element{string(item.Value)}
	case of == keytype.Hash:
		element = record.Element{name[len(table.Fields):], string(item.Value)}
	case of == keytype.Set:
		element = record.Element{name[len(table.Members):]}
	case of == keytype.SortedSet:
		element = record.Element{name[len(table.SortedMembers):], string(item.Value)}
	case of == keytype.RedisStream:
		a.ids = append(a.ids, evaluate.EntryID(name))
		for _, word := range evaluate.EntryWords(item.Value) {
			element = append(element, string(word))
		}
	default:
		a.unreadable = true
		return
	}
	a.elements[of] = append(a.elements[of], element)
}

// record returns the key as clients see it, with only the type that hides the others. It may have no elements.
func (a *assembly) record() (record.Record, error) {
	if a.unreadable {
		return record.Record{}, errUnreadable
	}
	shown := a.shown()
	return record.Record{
		Key: a.key, Type: record.Type(shown.String()), Elements: a.elements[shown], IDs: a.ids, Deadline: a.deadline,
	}, nil
}

func (a *assembly) shown() keytype.Type {
	shown := keytype.Value
	for _, collection := range keytype.Collections {
		if len(a.elements[collection]) > 0 {
			shown = collection
		}
	}
	return shown
}

// hidden says what the key's record leaves out, if anything. The cluster shows that again once the collection over it is emptied.
func (a *assembly) hidden() error {
	var types []string
	for index, elements := range a.elements {
		if of := keytype.Type(index); len(elements) > 0 && of != a.shown() {
			types = append(types, of.String())
		}
	}
	if len(types) == 0 && a.inParts {
		return errInParts
	} else if len(types) == 0 {
		return nil
	}
	return fmt.Errorf("the %s that concurrent writes have left hidden in it; its line has only the %s", strings.Join(types, " and "), a.shown())
}
