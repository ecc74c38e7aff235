package bench

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quayside/tidemark/internal/harness/bench/shop"
)

// Merge joins the results of all the generators of one run, and audits their
// books against the cluster, which nobody may have written to since. Results without books need no target.
func Merge(ctx context.Context, target Target, parts []*Result, progress io.Writer) (*Result, error) {
	if err := checkComplete(parts); err != nil {
		return nil, err
	}
	result, outcome, books := &Result{Options: parts[0].Options}, parts[0].Reports[0], shop.Books{}
	books.Merge(parts[0].Books)
	for _, part := range parts[1:] {
		if err := outcome.Merge(part.Reports[0]); err != nil {
			return nil, err
		}
		result.Options.Rate += part.Options.Rate
		books.Merge(part.Books)
	}
	switch {
	case len(books) == 0:
	case len(target.Members) == 0:
		return nil, errors.New("these results have counts to audit, so name their cluster with --dir, --cluster or --addresses")
	default:
		audit(ctx, books, target.cluster(result.Options), result.Options.Settle, outcome, progress)
	}
	result.add(outcome)
	return result, ctx.Err()
}

// checkComplete matters because a missing generator's writes would look like wrong answers.
func checkComplete(parts []*Result) error {
	if len(parts) < 2 {
		return errors.New("give the results of all the generators")
	}
	seen := map[int]bool{}
	for _, part := range parts {
		options := &part.Options.Shop
		switch {
		case len(part.Reports) != 1 || options.Shape != parts[0].Options.Shop.Shape:
			return errors.New("the results are not of one run on the same data")
		case options.Generators != len(parts):
			return fmt.Errorf("got %d results of a run with %d generators", len(parts), options.Generators)
		case seen[options.Generator]:
			return fmt.Errorf("got two results of generator %d", options.Generator)
		}
		seen[options.Generator] = true
	}
	return nil
}
