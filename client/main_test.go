package client_test

import (
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }
