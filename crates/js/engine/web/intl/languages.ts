// The engine's data would silently give English forms for any language but these.

export const KNOWN = new Set(
  `af ak am ar as az ba be bg bm bn bo br bs ca ce cs cv cy da de ee el en eo es et eu fa fi fo fr fy ga gd gl gu gv ha he hi hr hu hy ia
  id ie ig ii is it ja jv ka ki kk km kn ko ks ku kw ky lb lg lo lt lv mg mi mk ml mn mr ms mt my nb nd ne nl nn no oc om or pa pl
  ps pt qu rm ro ru rw sa sc sd si sk sl sn so sq sr st su sv sw ta te tg th ti tk to tr tt ug uk ur uz vi wo xh yi yo zh zu asa ast
  bem bez bgc bho brx bua ceb cgg chr ckb csw dav doi dsb ebu fil gaa guz haw hsb jmc kam kde kea kgp kln kok ksb ksh kxv lij lmo
  luo luy mai mas mer mni naq nds nqo nso nus nyn pcm pms prg raj rof rwk sah saq sat sbp scn shn syr szl teo tyv vai vec vmw vun
  xnr xog yrl yue`.split(/\s+/),
);

/** Node has data for these, and for many more names of three letters. Like any unknown language, it passes over the other short names. */
export const LACKING = /^(?:dz|ff|kl|ln|lu|os|rn|se|sg|tn|(?!und)...)$/;

export const RENAMED = new Map(Object.entries({ in: "id", iw: "he", ji: "yi", jw: "jv", mo: "ro", sh: "sr-Latn", tl: "fil" }));
