// The route: the view, its search text and its page. It lives in the state of the browser's
// history entries, so Back works, and no URL reveals which studies the patient looked for.
//
// An open dialog has an entry of its own, so Back closes it. That entry outlasts the dialog,
// because history.back() is asynchronous: the next navigation reuses it, and Back skips it.

export const VIEWS = ['own', 'find', 'devices', 'history', 'account'];

const createRoute = (view) => ({ view, query: '', pageIndex: 0, isDialog: false });

let route = VIEWS.includes(history.state?.view) ? history.state : createRoute(VIEWS[0]);
let handleChange;

export const getRoute = () => route;

/** listener is called after every change of the route. closeDialog must return whether a dialog was open. */
export function startNavigation(listener, closeDialog) {
  handleChange = listener;
  window.addEventListener('popstate', ({ state }) => {
    // An entry without a state is a link with a fragment.
    if (!state) return;
    const isFromDialog = route.isDialog;
    route = state;
    if (!closeDialog() && isFromDialog) history.back();
    handleChange();
  });
}

/** Stores the route in the current history entry, and removes the URL's fragment. */
export const saveRoute = () => history.replaceState(route, '', location.pathname);

function pushRoute(nextRoute) {
  history[route.isDialog ? 'replaceState' : 'pushState'](nextRoute, '');
  route = nextRoute;
}

export const addDialogEntry = () => pushRoute({ ...route, isDialog: true });

function navigateTo(nextRoute) {
  if (['view', 'query', 'pageIndex'].some((key) => route[key] !== nextRoute[key])) pushRoute(nextRoute);
  handleChange();
  window.scrollTo(0, 0);
}

export const showView = (view, query = '') => navigateTo({ ...createRoute(view), query });
export const showPage = (pageIndex) => navigateTo({ ...route, pageIndex, isDialog: false });

export function setQuery(query) {
  route = { ...route, query, pageIndex: 0, isDialog: false };
  handleChange();
  saveRoute();
}
