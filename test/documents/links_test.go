package documents

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fencedCode  = regexp.MustCompile("(?ms)^```.*?^```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
	// Code, messages and scripts name a page by its path from the top of the repository.
	mention = regexp.MustCompile(`\b(?:docs|journal|journal/bugs)/[\w-]+\.md(?:#[\w-]+)?`)
)

func TestEveryLinkAndMentionOfAPageLeadsSomewhere(t *testing.T) {
	t.Chdir("../..")
	for _, path := range sourceFiles(t) {
		if filepath.Ext(path) != ".md" {
			for _, target := range mention.FindAllString(read(t, path), -1) {
				checkTarget(t, path, target)
			}
			continue
		}
		prose := inlineCode.ReplaceAllString(fencedCode.ReplaceAllString(read(t, path), ""), "")
		for _, match := range link.FindAllStringSubmatch(prose, -1) {
			target := match[1]
			if strings.HasPrefix(target, "#") {
				checkTarget(t, path, path+target)
			} else if !strings.Contains(target, "://") {
				checkTarget(t, path, filepath.Join(filepath.Dir(path), target))
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	t.Chdir("../..")
	manual := read(t, "README.md")
	for _, path := range sourceFiles(t) {
		if filepath.Ext(path) != ".md" || filepath.Base(path) == "README.md" {
			continue
		}
		if filepath.Dir(path) == "docs" && !strings.Contains(manual, "("+path+")") {
			t.Errorf("README.md does not list %s", path)
		}
		index := filepath.Join(filepath.Dir(path), "README.md")
		if strings.HasPrefix(path, "journal/") && !strings.Contains(read(t, index), "("+filepath.Base(path)+")") {
			t.Errorf("%s does not list %s", index, path)
		}
	}
}

func checkTarget(t *testing.T, source, target string) {
	t.Helper()
	file, anchor, hasAnchor := strings.Cut(target, "#")
	if _, err := os.Stat(file); err != nil {
		t.Errorf("%s points to %s, which does not exist", source, file)
	} else if hasAnchor && !slices.Contains(anchors(read(t, file)), anchor) {
		t.Errorf("%s points to %s, and there is no such heading", source, target)
	}
}

// anchors names a page's headings as GitHub does.
func anchors(page string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(fencedCode.ReplaceAllString(page, ""), -1) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(match[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

// sourceFiles lists the documents, code, scripts and configuration under the current folder.
func sourceFiles(t *testing.T) (paths []string) {
	t.Helper()
	extensions := []string{".md", ".go", ".js", ".py", ".sh", ".yml", ".service", ".html"}
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		isSource := slices.Contains(extensions, filepath.Ext(path)) || filepath.Dir(path) == "scripts"
		if isSource && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}
