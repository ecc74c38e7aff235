package service

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/ops/backup/archive"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A program that knows only archive.FirstFormat would lose deadlines in silence. It does not name its format, so it is
// known by its steps: it reads without a WATCH, and imports deadlines beside cells.

var (
	errOlderReader = fmt.Errorf("%w: it has deadlines or sets; back up again, with the same release of tidemark as the nodes",
		ErrSessionLost)
	errOlderWriter = errors.New("the backup has deadlines; restore it with the same release of tidemark as the nodes")
)

// FitFirstFormat reports whether archive.FirstFormat, and so a cluster before version 3, can hold all the items.
func FitFirstFormat(items []archive.Item) bool {
	return !slices.ContainsFunc(items, func(item archive.Item) bool {
		return item.IsDeadline() || table.IsMember(string(item.Name))
	})
}

func checkUnwatchedPage(page archive.Page) error {
	items, err := page.Items()
	if !FitFirstFormat(items) {
		return errOlderReader
	}
	return err
}

func checkOnePass(items []archive.Item) error {
	if slices.ContainsFunc(items, func(item archive.Item) bool { return item.IsDeadline() != items[0].IsDeadline() }) {
		return errOlderWriter
	}
	return nil
}
