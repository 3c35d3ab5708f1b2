// The one way that the page makes HTML. Strings become text and never markup, because some of them
// are an untrusted acceptor's words. Children that are false or absent are left out.
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children.filter(Boolean));
  return made;
}
